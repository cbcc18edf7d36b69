# asking-again-joins-the-stale-order

**Found by** an independent tester (a model) of orders.

**How it showed.** A request that named the last refusal was refused as cancelled, at a copy that still held the refused order.

**Cause.** It joined that order by its terms alone, and so took on its earlier life.

**Fix.** An order takes no caller from a later life of its id. The request waits for the old order to end, and then places its own.

**Test.** `a_request_that_follows_the_last_refusal_pays_at_a_copy_that_holds_the_refused_order` in `crates/wallet/tests/wallet/cancels.rs`.

**Cost.** Such a request takes one more Prepare, and is not stored until the old order has ended.
