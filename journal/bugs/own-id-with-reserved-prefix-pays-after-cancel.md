# own-id-with-reserved-prefix-pays-after-cancel

**Found by** an independent tester (a model) of orders.

**How it showed.** `send --id payout-1042` was cancelled, and its repeat paid.

**Cause.** A cancel leaves derived ids open, and told them by their prefix alone. Going by the whole form left the ids that have exactly that form, such as `request-` and a UUID's 32 digits.
A cancel cannot tell these from derived ones, since it may come before any payment's terms.

**Fix.** A cancel goes by the whole form, and a send decides the rest, since it has the terms. `send`, the API and the library's `Handle` pay through `Wallet::send_chosen`.
If the id has a derived form and is not the id of a request for these very terms, that follows no refusal. It also closed the id, [which was wrong](send-by-id-closes-a-cancelled-request.md).

**Tests.** `a_cancel_closes_an_id_that_only_begins_like_a_derived_one` in `crates/wallet/tests/wallet/cancels.rs`, and
`a_cancelled_id_of_the_users_own_never_pays_whatever_its_form` in `lab/thistle-lab/tests/shop/derived_ids.rs`.
`a_request_that_arrives_after_its_cancel_pays_nothing_at_either_copy` used a made-up id to stand for a request's, and now uses a true one.

**Cost.** Such an id cannot be asked for again after a lack of funds either. Its user takes a new one.
