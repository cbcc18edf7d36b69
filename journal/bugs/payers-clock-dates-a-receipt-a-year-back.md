# After an upgrade or a restore, a payer's clock could give a receipt any past date

**Found by** an independent tester (a model) of [the fix that dates payments](history-dates-by-collection.md).

**How it showed.** A payer's date was 400 days behind. The recipient's first sync after an upgrade, or its restore, put that date in the history.

**Cause.** A store with no time of its last search took 1970 for it.

**Fix.** An upgraded store dates payments by their collection, until it has searched once. A restored one did too, which [emptied a watch-only copy's months](new-desk-empties-a-closed-month.md).
It now goes back no further than the log's last income or [close](../closed-days.md). If the log has neither, it goes by the wallet's first `sync`, which logs its time as the attachment `found-empty`.
Release 0.7.0 folds past that. With none of the three, the payer's clock is the only witness, and is believed.

**Test.** `a_restored_copy_lets_no_payer_date_a_payment_before_the_last_income_or_close_in_the_log`, in `crates/wallet/tests/wallet/dates.rs`.
`nor_before_the_first_sync_of_a_wallet_that_has_had_no_income` follows it.
`no_payer_dates_a_payment_at_a_copy_that_does_not_know_when_it_last_looked` shows the case that is open again, and is expected to fail.

**Cost.** What an upgraded store's first sync collects is dated as 0.5.0 dated it. The first `sync` of an empty wallet logs one entry.

**Why that case is open.** A copy with an empty log cannot tell a note that has waited a year from one whose payer's clock is a year behind. Nothing else has a date: an inbox keeps none, and nor does a seed.
To use the day of the restore empties a watch-only copy's months again. No complete statement changes either way, since it has closed its days in the log.

So does a limit on how far back a payer is believed: it would redate, with no fault at all, the old income of a cold wallet whose seed is restored. In the test the payer's clock is in fact right, and the copy has no way to know.

**Left to try.** Have members tell when a note arrived, or put the day of its making into a new seed. Each changes a format.
