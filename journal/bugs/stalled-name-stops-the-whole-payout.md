# A payout whose name lies in a stalled cell can pay nothing at all

This is open. No fix has been tried, and it has no test yet. It came with the fix of [cancel-misses-unbooked-run](cancel-misses-unbooked-run.md), whose bug was worse: a payment after a cancel.

**Found by** an independent tester (a model) of cancels, on real processes. It showed in 4 of 4 runs. Before that fix the healthy batches were paid, in 3 of 3.

**How it shows.** A payout has 8,000 rows. Its `--id` lies in a stalled cell, or was cancelled, and the id of one batch is stalled too. Every run times out, and pays no row. No money is lost.

**Cause, by reading.** `heed_cancel` waits on the stalled id.
