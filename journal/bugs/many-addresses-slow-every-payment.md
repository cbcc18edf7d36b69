# With many addresses, trade slowed every payment

**Found by** an independent tester (a model), as the cost of [a fix](complete-balance-below-all-the-wallet-ever-had.md).

**How it showed.** A served wallet pays and is paid about once a second, over 80 ms round trips. On a loaded machine, a payment took 0.44 s with 1 address, 0.80 s with 300, and up to 1.8 s with 1,000. Without income it took 0.27 s.

**Cause.** Under ceaseless trade, each order waited up to 2 s for a listing of both inboxes of every address.

**Fix.** The server lists [beside its payments](../income-afterwards.md). They wait for a listing only after they have spoilt others, which takes denser trade.

**Test.** `no_order_waits_for_the_inboxes_however_silent_or_many`, in `crates/wallet/tests/wallet/busy_copies.rs`.

**What had failed.** To trust the pushes, and flag an order with no listing, showed a complete 900 for a wallet that never had under 1,000. The note had come, but was not credited yet.
