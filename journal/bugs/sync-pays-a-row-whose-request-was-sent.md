# sync-pays-a-row-whose-request-was-sent

**Open.** **Found by** an independent tester (a model) of the fixes to payouts.

**How it shows.** A payout is killed with batches waiting. Another copy pays one of its requests by `send`. A `sync` at the first copy then pays the row too.

**Cause.** Requests are checked only in a payout's run. A batch that wakes is not checked, and `send` sees its own folder's orders but not the log's bookings.

**Not tried.** `send` could refuse a request that an open booking has, which needs a read of the log first. Or a waking batch could be refused, which stops its other rows too.

**Test.** `a_sync_pays_no_waiting_row_whose_request_another_copy_has_sent` in `crates/thistle/tests/commands/payout_answers.rs`, which is expected to fail.
