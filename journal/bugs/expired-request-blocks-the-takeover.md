# expired-request-blocks-the-takeover

**Found by** an independent tester (a model) of the fixes to payouts.

**How it showed.** After `cancel`, the dry run of a payout with an expired request listed no rows, and the takeover was refused because none had been listed.

**Cause.** Only a payout that was taken over was listed in spite of its refusal.

**Fix.** `Payout::rehearse` also lists a begun payout that has an expired or a paid request. Each front end shows that list, notes it as reported, and then fails.
If rows are paid, the library's error is `PayoutBlocked`, which has the report, and the API's keeps its code and gains `results`. It costs nothing.

**Not chosen.** Counting `status` as a report: a read token may ask for it, and must change nothing.

**Tests.** `a_dry_run_lists_the_paid_rows_beside_an_expired_request` and `a_programs_dry_run_lists_the_paid_rows_beside_an_expired_request` in
`crates/thistle/tests/commands/payout_answers.rs`, and `a_dry_run_that_fails_lists_the_rows_that_are_paid` in `lab/thistle-lab/tests/shop/treasury.rs`.
