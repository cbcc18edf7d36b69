# A first desk emptied a watch-only copy's months

**Found by** an independent tester (a model). Another saw it in a browser, where a restore gave the day of the restore to a payment that a locked copy had shown.

**How it showed.** A shop with only a view key closed a month, and later made its first desk. All its income moved to the desk's first day.

**Cause.** A folder with no last sync dated each note now, and the log gave that date to every copy.

**Fix.** A restored folder believes the payer, from the last income that the log has up to now. A watch-only copy calls a period complete only once a writer has [closed](../closed-days.md) it.

**Cost.** A view key alone gives no complete statement. If the log has neither income nor a close, [a payer's clock can give any past date](payers-clock-dates-a-receipt-a-year-back.md).

**Tests.** `a_first_desk_keeps_the_days_that_a_watcher_showed_and_closes_them_for_it` in `crates/wallet/tests/wallet/closing/`, and
`a_view_key_has_a_complete_statement_once_a_desk_of_a_new_wallet_has_printed_it` in `crates/thistle/tests/commands/statements.rs`.
