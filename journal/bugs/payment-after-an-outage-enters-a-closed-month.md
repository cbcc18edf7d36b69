# A payment that waited out an outage entered a closed month

**Found by** an independent tester (a model).

**How it showed.** A server took an order just before midnight, with its link down. Another copy's complete statement closed on 999. Once the link returned, the same statement closed on 994.

**Cause.** A plan was dated when it was first proposed, and was proposed again unchanged.

**Fix.** The statement [closes its days](../closed-days.md), which has the cost. An intent that follows the close is dated after it.

**Test.** `an_order_that_waits_over_midnight_is_dated_after_the_close_that_overtook_it` in `crates/wallet/tests/wallet/closing/`, and the storm there.
