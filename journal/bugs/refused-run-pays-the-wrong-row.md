# refused-run-pays-the-wrong-row

**Found by** an independent tester (a model) of payouts.

**How it showed.** A corrected file was refused with "nothing new was paid", by a run that had just paid the wrong row.

**Cause.** The run synced before it checked, and a sync finishes the stored orders. So did `--status`.

**Fix.** A copy with stored orders first reads the archive, checks the file, and closes or stops what must not go on. Only then does it sync. A refusal counts the orders that have gone through. `--status` does not sync such a copy, and calls a row unpaid only if its id's slot says so.

The first form of this refused a backup's run when a lost copy had paid last month without archiving it. The first check now asks the open ids.

**Test.** `neither_a_refused_run_nor_a_status_finishes_a_killed_payout` and `a_copy_with_an_order_under_way_learns_that_a_lost_copy_finished_last_month` in `crates/thistle/tests/commands/interrupted_payouts.rs`.

**Cost.** One more reading of the archive, and a peek for each open batch, after a kill. `--status` peeks once for each unpaid batch, and in the killed run's folder says `unknown` until the payout is run again.
