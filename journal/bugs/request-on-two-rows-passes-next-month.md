# request-on-two-rows-passes-next-month

**Found by** an independent tester (a model) of the fixes to payouts.

**How it showed.** March paid a request. April paid it on two rows, or on one after an early `send`, without `--again`.

**Cause.** A request that a followed payout had paid was not checked at all.

**Fix.** It may be on as many rows as any one followed payout has paid. A `send` is excused only if the history has it before that request's last row, or before last month's first batch.
Excusing none would demand `--again` every month, which turns off the other checks too.

**Tests.** `a_monthly_request_is_on_no_more_rows_than_before`, `a_monthly_request_that_was_sent_early_is_not_paid_by_its_row` and
`a_send_stands_for_one_month_only_also_after_a_restore` in `crates/thistle/tests/commands/payout_answers.rs`.

**Cost.** A request that was sent while last month was being paid, and has had no row since, needs `--again` once.
