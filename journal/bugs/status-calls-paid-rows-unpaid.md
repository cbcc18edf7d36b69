# status-calls-paid-rows-unpaid

**Found by** an independent tester (a model) of payouts.

**How it showed.** A spreadsheet rounded the amounts of a paid file. `--status` called those rows unpaid, and they were paid again.

**Cause.** A status skipped the check for edits, so a changed row was a new one.

**Fix.** A status runs that check. The command lists the doubtful rows as `unknown`, fails with the reason, and replaces no results file. The library and the API refuse.

**Test.** `a_status_does_not_call_a_row_unpaid_that_a_spreadsheet_has_rounded` in `crates/thistle/tests/commands/payout_answers.rs`.

**Cost.** A status needs a file that a run would take.
