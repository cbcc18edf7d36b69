# A healed partition refuses new orders

**Found by** an independent tester (a model) of clients' records.

**How it showed.** For up to 5 s after a partition of 55 s had healed, funded orders got a final 422: 88 and 99 of them in two runs. On the virtual network, a wallet of 2,000 was refused 1 as frozen.

**Cause.** Nodes list a cell for some time after it has reopened. [An earlier fix](healed-outage-refuses-waiting-orders.md) had repeats wait, and still refused a first caller on that list.

**Fix.** No list refuses an order with an id that the wallet's coins cover. It waits until the list changes or money comes, can be cancelled meanwhile, and the API's 504 says what it waits for.
The wait also renews the list at an online wallet, and where every cell is listed. It compares with the list from before the attempt, so it cannot miss a change.

A payment with no id is still refused, since nobody could cancel it. So are a payout's batch and a ticket, whose programs report the stall and go on from that refusal.

**Test.** `no_funded_order_is_refused_just_after_a_partition_has_healed` in `crates/wallet/tests/wallet/outages.rs`.

**Cost.** Beside a cell that is frozen for good, such a payment ends in a time-out, and must be cancelled.

**Tried.** Having a first caller also wait for money that a stalled inbox may hide. A wallet with an inbox frozen for good could then never say that it lacks money, so that refusal stays, and names the stall.

**Considered.** Asking the listed cell itself before a refusal. The cell can reopen just after that, and a stall is no fault of the order's.
