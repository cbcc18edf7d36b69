# After an upgrade or a restore, a payer's clock could give a receipt any past date

**Found by** an independent tester (a model) of [the fix that dates payments](history-dates-by-collection.md).

**How it showed.** A payer's date was 400 days behind. The recipient's first sync after an upgrade, or its restore, put that date in the history.

**Cause.** A store with no time of its last search took 1970 for it.

**Fix.** Such a store dates payments by their collection, until it has searched once.

**Test.** `no_payer_dates_a_payment_at_a_copy_that_does_not_know_when_it_last_looked`, in `crates/wallet/tests/wallet/dates.rs`.

**Cost.** What that one sync collects is dated as 0.5.0 dated it.
