# send-by-id-closes-a-cancelled-request

**Found by** an independent tester (a model) of sends.

**How it showed.** A payment request, or a payout's batch, was cancelled. A `send --id` with the id that `history` had shown closed it for good, so that neither could be paid under its own id.

**Cause.** A send takes an id of a derived form for the user's own unless its terms are the request's, and [closes such an id](own-id-with-reserved-prefix-pays-after-cancel.md) at a refusal.

**Fix.** No send closes such an id. It follows none of the id's refusals, which alone keeps it from paying after a cancel, and the API names none to follow.
A first fix only made `send` fail early if its folder knew of the refusal, which left the API and other copies. It is deleted.

**Tests.** `a_send_under_a_cancelled_batchs_id_leaves_the_payout_payable` and the test after it, in `crates/thistle/tests/commands/interrupted_payouts.rs`.
`other_terms_under_a_cancelled_requests_id_leave_the_request_payable` in `lab/thistle-lab/tests/shop/derived_ids.rs`.

**Cost.** `GET` answers 404, and no longer 422, for a cancelled id of the user's own that has a derived form. The send is one more refusal, so the payout's next run at another copy only learns of that.
