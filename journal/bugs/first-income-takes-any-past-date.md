# A restored wallet with an empty log believes any past date of a payer

**Open.** **Found by** the author of [closed days](../closed-days.md).

**How it shows.** A wallet is restored before it has logged any income or close. A payer whose clock is 400 days behind has paid it, and the history shows that date.

**Cause.** A restore [bounds a payer's date](payers-clock-dates-a-receipt-a-year-back.md) by the log's last income or close, and here there is none. Taking the day of the restore [emptied a watch-only copy's months](new-desk-empties-a-closed-month.md).

**Left to try.** Log the day on which a wallet is made, or have members tell when a note arrived. Each changes a format, and the first does nothing for a wallet that has only ever been watched.

**Test.** `a_restored_copy_with_an_empty_log_does_not_date_income_a_year_back`, in `crates/wallet/tests/wallet/closing/mod.rs`, is expected to fail.
