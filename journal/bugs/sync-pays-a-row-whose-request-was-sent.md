# sync-pays-a-row-whose-request-was-sent

**Found by** an independent tester (a model) of the fixes to payouts.

**How it showed.** A payout was killed with batches waiting. Another copy paid one of its requests by `send`. A `sync` at the first copy then paid the row too.

**Cause.** Requests were checked only in a payout's run, and a batch wakes without one.

**Fix.** In the same turn as its check, a run notes which batch has which request (`payout/sent.rs`). A copy learns of a payment only by folding it or by being asked for it.
It [holds](refused-send-stops-a-payout.md) the batches that have that request when it is asked, and refuses them at the fold. Only a run asks past a refusal, and a run checks.
The batches that 0.5.0 left waiting needed [another fix](send-wakes-a-row-that-0.5.0-left.md).

**Not chosen.** `send` could refuse a request that an open booking has. But an id of the user's own must pay, and the row would then pay too.

**An attempt that failed.** Refusing only at the fold. The seeded load showed that `send --id` in the payout's own folder wakes the batch, and is decided together with it.
It also showed that `cancel` waited for ever for a batch whose refusal an earlier command had left undecided. It now decides that first.

**Tests.** `a_sync_pays_no_waiting_row_whose_request_another_copy_has_sent` and the two after it in `crates/thistle/tests/commands/payout_answers.rs`.
`each_debt_is_paid_once_whatever_is_edited_sent_or_killed` in `crates/wallet/tests/wallet/treasurers.rs`.

**Cost.** The batch's other rows, up to 499, wait for a takeover. About 100 bytes of store for each request in a payout, and four local look-ups for each payment. No round trip.
