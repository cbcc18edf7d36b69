# The page offered Cancel for a payment that had left

**Found by** an independent tester (a model), on the page.

**How it showed.** With the nodes paused, a payment's row said that it waited, and offered Cancel. It was paid all the same.

**Cause.** A new id began with round 0, and the page prepared a request's id when it was pasted. So the Accepts left at once, and lay in the paused nodes' sockets. Nothing recalls an Accept.

**Fix.** Both shortcuts are deleted: in an outage an order now stops at its Prepare. A proposal that is being repeated [stops at a cancel](cancel-pays-its-own-order.md). A row whose payment
is proposed says that it may be too late. `prepare` stays in the API, and the manual says what it costs.

**Tests.** `cancels::an_order_with_a_new_id_proposes_nothing_in_an_outage` in `crates/wallet`, and the browser test
`page_orders::payments_cancelled_in_an_outage_are_not_made_with_or_without_a_restart`.

**Cost.** One round trip more for a payment from the page, or with an id from `POST /v1/payment-ids`.
