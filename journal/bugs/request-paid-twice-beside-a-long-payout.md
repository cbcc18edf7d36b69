# request-paid-twice-beside-a-long-payout

**Found by** an independent tester (a model) of payouts.

**How it showed.** A server was paying 8,401 rows, and was asked to pay the last row's request under its own id. Both paid.

**Cause.** A run orders 16 batches at a time. The payment waited only for those, and the 17th was proposed before the payment's intent could refuse it.

**Fix.** While the payment is queued or proposed, it *holds* each batch that has its request, ordered or not. Its intent refuses them before the hold ends.

**Test.** `a_batch_that_is_asked_for_late_does_not_follow_the_payment_of_its_request` in `crates/wallet/tests/wallet/requests.rs`.

**Cost.** Two local look-ups for each attempt to pay.
