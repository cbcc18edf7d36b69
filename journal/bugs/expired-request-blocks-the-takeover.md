# expired-request-blocks-the-takeover

**Open** in the API and the library. **Found by** an independent tester (a model) of the fixes to payouts.

**How it showed.** After `cancel`, the dry run of a payout with an expired request listed no rows, and the takeover was refused because none had been listed.

**Cause.** Only a payout that was taken over was listed in spite of its refusal.

**Fix.** The command also lists a begun payout that has an expired or a paid request, and then fails as before. It costs nothing.

**What is left.** A program's refused dry run has no place for rows. Counting `status` as a report was not chosen: a read token may ask for it, and must change nothing.

**Tests.** `a_dry_run_lists_the_paid_rows_beside_an_expired_request` in `crates/thistle/tests/commands/payout_answers.rs`.
`a_programs_dry_run_lists_the_paid_rows_beside_an_expired_request` is expected to fail.
