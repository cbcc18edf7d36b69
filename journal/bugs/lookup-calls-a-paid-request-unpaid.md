# A look-up said 404 for a request that another id had paid

**Found by** an independent tester (a model).

**How it showed.** A payout's row paid an invoice. The look-up of the request's id gave 404, and its cancel `paid: false`. A program then pays the bill again under a new id.

**Cause.** Both asked only about the id. Only a payment asked whether another id had paid the request.

**Fix.** [The one function](../one-outcome.md) that says what became of an id asks that too, and so does a cancel. Both give 409, and the cancel still stops the id.

**Cost.** An id alone does not say which payments its request counts. So the rest of an invoice gets 409 after an equal part, until its whole request has been posted at that copy. The message says to do that.

**Test.** `neither_a_look_nor_a_cancel_denies_a_request_that_another_id_has_paid` in `crates/wallet/tests/wallet/requests.rs`.
