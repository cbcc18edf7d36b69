# A called-off upgrade started with 4 of 9 nodes

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** Two nodes went back, and a latecomer came within 10 s.

**Cause.** Answers from different moments were added up.

**Fix.** Once the sum is enough, the vigil calls the roll with a new nonce. Only those who answered both before and after count, so all were there at one moment. A node that goes back after that moment cannot be helped.

**Test.** `one_that_has_just_gone_back_does_not_count_with_a_latecomer`.

**Cost.** One round trip before the start.
