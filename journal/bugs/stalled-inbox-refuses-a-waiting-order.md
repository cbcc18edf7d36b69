# stalled-inbox-refuses-a-waiting-order

**Found by** an independent tester (a model) of clients' records.

**How it showed.** A wallet's money lay in its inbox, whose cell stalled. An order that was said to go on was refused with "the wallet has 0".

**Cause.** [An earlier fix](healed-outage-refuses-waiting-orders.md) had orders wait only for frozen coins and stalled payees.

**Fix.** An order that lacks money also waits while a stalled cell hides any of the wallet's records. A first caller is still refused, and the API now names the stall.

**Test.** `an_order_whose_caller_was_told_to_wait_outlasts_a_stall_that_hides_its_money` in `crates/wallet/tests/wallet/outages.rs`.

**Cost.** Such an order that truly lacks money waits until the cell reopens, or it is cancelled.
