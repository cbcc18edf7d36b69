# A payout's plan paid an expired request

**Found by** an independent tester (a model) of the fixes.

**How it showed.** A row expired while the plan was at the signer, and `submit` paid it.

**Cause.** Only a single payment's plan carried an expiry.

**Fix.** `submit` gives the gate the earliest expiry of its rows, which the desk's books have. If that has passed, it holds the payout, which voids the plan.

**Test.** `so_is_a_payouts_plan_with_such_a_row_and_the_payout_is_held`.

**Cost.** The payout needs an amendment, and a new trip.
