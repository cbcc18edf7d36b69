# A sweep and a payout refused each other

**Found by** an independent tester (a model) of the fixes.

**How it showed.** A till with 1,300 got a payout of 900, and `POST /v1/sweeps` a round trip later. Both were refused, and the payout was told to add funds.

**Cause.** An order for all [gives way to an open payout](waiting-all-takes-a-payouts-money.md), but the payout's count of funds still left that order its money.

**Fix.** An order for all has no claim if it wants more than open payouts leave, since it will then be refused. The first mend dropped its claim always, and the next tester had a dry run pass beside a `send all` that then took the money.
The second dropped it beside any open payout, which left that fault to a second payout.

**Tests.** `a_payment_of_all_that_waits_does_not_leave_that_payout_unfunded` and the one after it.

**Cost.** The refusal of the payment of all gives no reason.
