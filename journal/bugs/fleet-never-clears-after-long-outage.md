# After a long outage, a backlog kept narrow links full

**Found by** an independent tester (a model) that recorded clients' requests, on real processes. It is what [an earlier fix](choked-fleet-stays-choked.md) left.

**How it showed.** 16 nodes had links of 1 Mbit/s with queues of a second, and 12 served wallets paid 5 times a second. All nodes were down for 300 s, and 1,500 payments piled up.
Seven to ten minutes after their return, 2,000 to 2,800 waited, and the links stayed full when new payments stopped. A choke of 180 s could do the same. On 10 Mbit/s with short queues
the fleet recovered in 30 s. Nothing was lost.

**Cause.** A clogged client bounded its transactions, but not its requests. Each payment has a note, a settle and often an id's slot of its own, whatever transaction it shares, and each group's
windows let 128 of a kind through. On the virtual network most of the wallets' requests after the outage were first sends, so slower resends could not help.

**An attempt, which is not in the code.** All of a client's requests to groups passed one more window, which halved while the client was clogged, down to 4, and whose places lapsed after 3 s.
With it the tester's script recovered in 343 s. It mends only a part, and was undone because [it starved wallets on uneven paths](jittery-path-starves-a-wallet.md).

Payments that wait, on the virtual network, after a fault of 300 s that left 1,500:

| Fault, and orders | As it is | With the attempt |
|---|---|---|
| Outage, with ids | 1,493 after 330 s, and growing | Under 10 after 140 and 150 s (two seeds) |
| Outage, without ids | 2,511 after 300 s | 704 after 420 s, and falling slowly |
| Links at 20 kbit/s, with ids | 1,553 after 270 s, and growing | 45 after 210 s, and then between 17 and 89 until the run ended at 420 s |

Wallets stay clogged in those last two runs. Why was not traced. Without ids, a few very large transactions take a large share of the bytes.

**Tried too.** A least window of 1, 2 or 8, places that last 11 s, and a window that doubles in 16 s. None cleared the orders without ids in 7 minutes, and with 8 that backlog grew again.

**Fix.** [One window](../streams-and-one-window.md) now bounds all of a client's requests. In two runs of the same shape on real processes, the 1,500 payments had cleared 61 and 64 s after the nodes' return, and the balances added up.
How much of that is owed to the payer's settle was not measured.

**Tests.** `a_fleet_on_narrow_links_recovers_from_a_long_outage` and `so_does_one_whose_orders_have_no_ids` both pass, unchanged, since the payer settles and nodes no longer ask each other about parents. They are in `lab/sim/tests/narrow.rs`.
