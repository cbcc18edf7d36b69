# A called-off upgrade started with 4 of 9 nodes

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** Two nodes went back, and a latecomer came within 10 s.

**Cause.** Answers from different moments were added up.

**Open.** `one_that_has_just_gone_back_does_not_count_with_a_latecomer` shows it, and is expected to fail.
