# After an upgrade or a restore, a payer's clock could give a receipt any past date

**Found by** an independent tester (a model) of [the fix that dates payments](history-dates-by-collection.md).

**How it showed.** A payer's date was 400 days behind. The recipient's first sync after an upgrade, or its restore, put that date in the history.

**Cause.** A store with no time of its last search took 1970 for it.

**Fix.** An upgraded store dates payments by their collection, until it has searched once. A restored one did too, which [emptied a watch-only copy's months](new-desk-empties-a-closed-month.md).
It now goes back no further than the log's last income or [close](../closed-days.md). If the log has neither, the payer's clock is the only witness, and is believed.

**Test.** `a_restored_copy_lets_no_payer_date_a_payment_before_the_last_income_or_close_in_the_log`, in `crates/wallet/tests/wallet/dates.rs`.
`no_payer_dates_a_payment_at_a_copy_that_does_not_know_when_it_last_looked` shows the case that is open again, and is expected to fail.

**Cost.** What an upgraded store's first sync collects is dated as 0.5.0 dated it.

**Why that case is open.** A copy with an empty log cannot tell a note that has waited a year from one whose payer's clock is a year behind. Nothing else has a date: an inbox keeps none, and nor does a seed.
To use the day of the restore empties a watch-only copy's months again. No complete statement changes either way, since it has closed its days in the log.

**Left to try.** Log the day on which a wallet is made, or have members tell when a note arrived. Each changes a format, and the first does nothing for a wallet that has only ever been watched.
