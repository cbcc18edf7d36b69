# A payout whose name lies in a stalled cell can pay nothing at all

It came with the fix of [cancel-misses-unbooked-run](cancel-misses-unbooked-run.md), whose bug was worse: a payment after a cancel.

**Found by** an independent tester (a model) of cancels, on real processes. It showed in 4 of 4 runs. Before that fix the healthy batches were paid, in 3 of 3.

**How it showed.** A payout has 8,000 rows. Its `--id` lies in a stalled cell, or was cancelled, and the id of one batch is stalled too. Every run times out, and pays no row. No money is lost.

**Cause.** `heed_cancel` waited for the refusal of the stalled id. A takeover waited likewise for another payout's stalled batch, so `--ignore-unfinished` timed out on every run.

**Fix.** `heed_cancel` stores the refusals, and each batch waits only for its own. A takeover stores the closing of a stalled id, and counts its rows as paid, which is the worst case. It records nothing about it.

**Tests.** `a_stalled_batch_holds_up_no_other_under_a_name_that_may_be_cancelled` and `a_takeover_counts_a_stalled_batch_as_paid_and_does_not_wait_for_it`, in `crates/thistle/tests/commands/stalled_payouts.rs`.

**Cost.** Rows to the stalled batch's addresses need `--again`, unless they are the next month's.
