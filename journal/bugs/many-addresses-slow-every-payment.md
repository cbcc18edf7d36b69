# With many addresses, trade slows every payment (open)

**Found by** an independent tester (a model), as the cost of [a fix](complete-balance-below-all-the-wallet-ever-had.md).

**How it shows.** A served wallet pays and is paid about once a second, over 80 ms round trips. On a loaded machine, a payment took 0.44 s with 1 address, 0.80 s with 300, and up to 1.8 s with 1,000. Without income it took 0.27 s.

**Cause.** Under ceaseless trade, each order waits up to 2 s for a listing of both inboxes of every address.

**Why it stays.** Without the listing, balances are [seldom complete](ceaseless-commands-keep-a-copy-incomplete.md) under such trade, and without the whole fix they are wrong. We prefer late payments to either.

**What was tried.** To trust the pushes, and flag an order with no listing, passed the test below. But `so_it_has_while_a_servers_trade_never_pauses` then showed a complete 900 for a wallet that never had under 1,000.
A fix needs one question for many inboxes, which is a change of protocol.

**Test.** `it_waits_no_longer_with_many_addresses`, in `crates/wallet/tests/wallet/busy_copies.rs`, is expected to fail.
