# send-by-id-closes-a-cancelled-request

**Found by** an independent tester (a model) of sends.

**How it showed.** A payment request, or a payout's batch, was cancelled. A `send --id` with the id that `history` had shown closed it for good, so that neither could be paid under its own id.

**Cause.** A send takes an id of a derived form for the user's own unless its terms are the request's, and [closes such an id](own-id-with-reserved-prefix-pays-after-cancel.md) at a refusal.

**Fix.** `send` fails before it sends, if its folder knows of a refusal of such an id.

**Tests.** `a_send_under_a_cancelled_batchs_id_leaves_the_payout_payable` in `crates/thistle/tests/commands/interrupted_payouts.rs`. The test after it is expected to fail.

**What is left.** The API, the library and a folder that has not heard of the refusal still close the id. Nothing is paid or lost. Not closing it would make the API answer 404 for a cancelled id of the user's own, and offer refusals that cannot be followed.
