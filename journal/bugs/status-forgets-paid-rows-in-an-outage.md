# status-forgets-paid-rows-in-an-outage

**Found by** an independent tester (a model) of payouts.

**How it showed.** With some inboxes out of reach, `--status` called rows unknown that the run had called paid, and dropped their keys.

**Cause.** Only the run's memory had which rows of a batch were told.

**Fix.** The store keeps them from when a result first shows them until the transaction ends.

**Test.** `a_row_that_a_run_has_called_paid_stays_so_while_another_of_its_batch_is_untold` in `crates/wallet/tests/wallet/outages.rs`.

**Cost.** A byte for each row of a batch that is reported while partly told.

**What remains.** Another copy calls those rows unknown until it has posted their notes itself.
