# `cancel` paid every other waiting payment

**Found by** an independent tester (a model) of the wallet's commands. The case of `verify` came from a review of the code.

**How it showed.** Two sends timed out in an outage. Afterwards `cancel first` succeeded, and silently paid `second`. `verify` paid waiting orders too.

**Cause.** A wallet had one switch that woke all that an earlier run had left, and a cancel threw it, since its own order could not end otherwise. An order that was being
withdrawn also prepared a coin, which finishes whatever that coin's slot holds. `verify` began with a sync.

**Fix.** A cancel (`order/cancel.rs`) decides the id's slot itself, and the order only waits for its verdict. It wakes no order and no stored intent. If it comes too late, it lets
decided transactions be signed, so that "has paid" is true. A withdrawn order prepares no coin. `verify` refuses while payments wait. `payout` and `node join` pay, and so still go on with them.

**Tests.** `cancels::a_cancel_leaves_the_other_waiting_orders_alone` in `crates/wallet`, and `late_sends::verify_leaves_a_waiting_order_alone` in `crates/thistle`.

**Cost.** `verify` needs a `sync` or a `cancel` first if payments wait.
