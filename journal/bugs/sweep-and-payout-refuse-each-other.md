# A sweep and a payout refused each other

**Found by** an independent tester (a model) of the fixes.

**How it showed.** A till with 1,300 got a payout of 900, and `POST /v1/sweeps` a round trip later. Both were refused, and the payout was told to add funds.

**Cause.** An order for all [gives way to an open payout](waiting-all-takes-a-payouts-money.md), but the payout's count of funds still left that order its money.

**Fix.** An order for all has no claim against a payout.

**Test.** `a_payment_of_all_that_waits_does_not_leave_that_payout_unfunded`.

**Cost.** A new payout now displaces a waiting payment of all. That one's refusal gives no reason.
