# healed-outage-refuses-waiting-orders

**Found by** an independent tester (a model) of the record of clients' requests.

**How it showed.** Orders that had been answered 504 in an outage got 422 once all nodes worked, many as `cancelled`.

**Cause.** Nodes list a cell for some time after it has reopened, and the wallet refused on that list. A repeat was never told the first refusal's reason.

**Fix.** A stall refuses an order only while its first caller still waits, and the log has just answered. Any other order with an id waits, and can be cancelled. That holds for frozen coins too. A server answers the repeat of a request that it refused with that refusal's code.

**Test.** `an_order_whose_caller_was_told_to_wait_outlasts_a_stall_at_its_payee_or_its_coin` in `crates/wallet/tests/wallet/outages.rs`, and `a_repeat_of_a_refused_request_is_told_the_reason` in `lab/thistle-lab/tests/shop/fates.rs`.

**Cost.** A round trip before such a refusal. If the cell never reopens, the order waits until it is cancelled.

**What remained.** Another copy [answered `cancelled`](other-copy-calls-a-refusal-cancelled.md), and a new order [was refused while the list was old](healed-partition-refuses-new-orders.md).

**Considered.** A period of grace: it can end just after a cell has reopened.
