# funded-payout-is-told-to-add-funds

**Found by** an independent tester (a model) of clients' records.

**How it showed.** After a restart, the repeat of a fully funded payout got `payout_unfunded`, and went on paying.

**Cause.** A batch that was proposed and undecided counted as unpaid, although its coins had left the funds.

**Fix.** Such a batch needs nothing.

**Test.** `a_batch_that_is_proposed_needs_no_more_funds` in `crates/wallet/tests/wallet/refused_payouts.rs`.

**Cost.** None.
