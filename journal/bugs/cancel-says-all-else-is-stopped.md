# `cancel` said that all else was stopped, and an old payout then paid

It came with [the fix for cancels of old payouts](cancel-denies-old-payout.md).

**Found by** an independent tester (a model) of that fix, on real processes.

**How it showed.** 0.2.0 paid one file, and was killed in a second under the same `--id`. After the upgrade, `cancel` said "All else of that name is stopped", and the next `sync` paid 1,000 rows.

**Cause.** The doubt about batches with no known name was told only if no batch of the name had paid.

**Fix.** It is told either way, unless this very cancel has recognised those batches. The tester's script passes.

**Test.** `a_finished_file_of_the_name_hides_no_doubt_about_another`, in `crates/wallet/tests/wallet/old_payouts.rs`.

**Cost.** Beside such a doubt, a cancel no longer says how many batches had paid. `payout --status` does.
