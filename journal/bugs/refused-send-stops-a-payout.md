# refused-send-stops-a-payout

**Found by** an independent tester (a model) of payouts.

**How it showed.** The late repeat of a cancelled payment got 422, and yet stopped the 500 rows of the batch that had its request.

**Cause.** [An earlier fix](sync-pays-a-row-whose-request-was-sent.md) refused that batch as soon as the payment was ordered.

**Fix.** The order only [holds](request-paid-twice-beside-a-long-payout.md) the batch, for as long as it lives, and again after a restart. Nothing but a decided intent refuses one.

**Test.** `a_payment_that_is_refused_stops_no_batch_with_its_request` in `crates/wallet/tests/wallet/requests.rs`.

**Cost.** A batch waits as long as that order does.
