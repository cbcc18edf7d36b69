# An unfunded payout blamed the network

**Found by** an independent tester (a model) of the fixes.

**How it showed.** It exited 3 on a healthy network. No release had this.

**Cause.** The fix of [funded-plan-is-refused-for-funds](funded-plan-is-refused-for-funds.md) also ran in the rehearsal, which comes before any search.

**Fix.** Only the booking asks for a whole search.

**Test.** `a_refusal_exits_1_and_a_payment_that_may_yet_be_made_exits_3` failed.

**Cost.** None.
