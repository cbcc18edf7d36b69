# A waiting payment of all took a payout's money

**Found by** an independent tester (a model) of the fixes.

**How it showed.** `POST /v1/sweeps` waited in an outage, another copy opened a payout, and the sweep was paid.

**Cause.** Only the ids `sweep:N` were checked again.

**Fix.** Any payment of all is refused if it would leave too little for open payouts.

**Test.** `so_does_a_payment_of_all_under_its_callers_id`.

**Cost.** A look-up for each id that is proposed.
