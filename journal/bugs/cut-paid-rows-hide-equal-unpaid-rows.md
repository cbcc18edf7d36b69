# cut-paid-rows-hide-equal-unpaid-rows

**Found by** an independent tester (a model) of payouts.

**How it showed.** A file cut to its 1,100 unpaid rows was reported as paid, with exit 0, since they equalled paid ones.

**Cause.** Equal rows go to paid batches first, and an unpaid batch that was left with none was passed over.

**Fix.** Every unpaid batch of a payout must be whole, or the run is refused.

**Test.** `rows_that_equal_paid_ones_do_not_pass_for_the_whole_payout` in `crates/wallet-cli/src/payout/tests.rs`, and the race test in `races.rs` beside it.

**Cost.** Paid rows cannot be cut while equal ones are unpaid. Nothing tells which of them the file has kept.
