# request-on-two-rows-passes-next-month

**Open** for a `send`. **Found by** an independent tester (a model) of the fixes to payouts.

**How it showed.** March paid a request. April paid it on two rows, or on one after an early `send`, without `--again`.

**Cause.** A request that a followed payout had paid was not checked at all.

**Fix.** It may be on as many rows as any one followed payout has paid. It costs no read.

**What is left.** Such a request is still excused from every `send`. Only those from before the last month's payout should be excused, and the rules do not know that order.
Excusing none would demand `--again` every month, which turns off the other checks too.

**Tests.** `a_monthly_request_is_on_no_more_rows_than_before` in `crates/thistle/tests/commands/payout_answers.rs`.
`a_monthly_request_that_was_sent_early_is_not_paid_by_its_row` is expected to fail.
