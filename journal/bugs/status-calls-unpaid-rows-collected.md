# status-calls-unpaid-rows-collected

**Found by** an independent tester (a model) of payouts.

**How it showed.** Asked about a file of 600 unpaid rows that equalled paid ones, `--status` called them all collected.

**Cause.** Equal rows go to paid batches first, and a status never checked that the unpaid batches were whole.

**Fix.** That of [status-calls-paid-rows-unpaid](status-calls-paid-rows-unpaid.md). A row that equals a missing unpaid one is `unknown`.

**Test.** `a_status_does_not_take_an_unpaid_row_for_its_paid_equal` in `crates/thistle/tests/commands/payout_answers.rs`.

**Cost.** A status of a part of an unfinished payout fails, unless it has all the unpaid rows.
