# `GET` repeated an old refusal, and the payment was then made

**Found by** an independent tester (a model) of shops.

**How it showed.** An id was refused at two copies, and then asked for again at one, which went down. `GET /v1/payments/ID` at the other said 422. The first came back and paid.

**Cause.** The stored refusal had ended an earlier life of the id, and an order on another disk leaves no trace in the slot.

**Fix.** `GET` says 422 only if the id is closed or burnt. After any other refusal it says 404, with the reason and the advice to cancel. Also, [a mere repeat](paid-after-cancel.md) no longer asks again.

**Tests.** `orders::an_order_under_way_is_listed_and_unknown_and_a_refusal_holds_on_both_copies` and `a_request_that_arrives_after_its_cancel_pays_nothing_at_either_copy`, in `lab/thistle-lab/tests/shop`.

**Cost.** A client that polls for a refusal gets 404, and must cancel or repeat its request for a binding answer.
