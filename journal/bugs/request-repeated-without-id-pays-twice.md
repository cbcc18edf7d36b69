# request-repeated-without-id-pays-twice

**Found by** an independent tester (a model) of the clients and connectors.

**How it showed.** `send REQUEST --id X` timed out. The request was pasted again with no id, and both were paid.

**Cause.** The guard against a retyped payment took a request's derived id for one of the user's own.

**Fix.** See [send-all-repeat-pays-again](send-all-repeat-pays-again.md). A request is refused while an untold payment has its address, amount and memo. Two requests with different memos stay two payments.

**Test.** `a_request_that_waits_under_an_id_is_not_paid_again_without_it` in `crates/thistle/tests/commands/untold.rs`.

**Cost.** As there.
