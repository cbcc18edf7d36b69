# An order with `check_first` was paid in spite of its cancel

**Found by** an independent tester (a model) of shops.

**How it showed.** An order came just after an outage began, while the answers to an earlier order's check were on their way. It was proposed, so its cancel was too late.

**Cause.** One flag served all orders, and the end of any reading cleared it.

**Fix.** Each such id starts a reading of its own, and stays in the queue until that ends. Other orders pass it.

**Test.** `an_earlier_orders_check_does_not_serve_a_later_one`, in `crates/wallet/tests/wallet/moments.rs`.

**Cost.** Orders that come together may take more readings. A copy that lacks the turn now reads beside its bid.
