# dry-run-lists-nothing-after-a-kill

**Found by** an independent tester (a model) of payouts.

**How it showed.** After a kill the dry run said that the balance was too small, and listed no rows.

**Cause.** It compared all unpaid rows with `spendable`, though batches under way held the coins.

**Fix.** It compares the rows that are not under way with `spendable` and `pending`, and always lists the rows. A booked row with no known fate is `unknown`.

**Test.** `a_dry_run_lists_the_rows_of_a_killed_payout` in `crates/thistle/tests/commands/interrupted_payouts.rs`.

**Cost.** None. A dry run that exits 1 lists on the screen, and still leaves `--results` alone.
