# One small stall can freeze every coin of a wallet

**Found by** an independent tester (a model) that recorded clients under faults.

**How it shows.** With an eighth of the space stalled, 2 of 30 wallets could spend none of their 12 coins. Each had them from one transaction.

**Cause.** A spend needs a certificate of its parent's *present* group, so a coin needs its payer's cell as well as its own.

It breaks the promise that a stall freezes no coin elsewhere. That had been narrowed, and is restored.

| Attempts that failed | Why |
|---|---|
| Keeping the parent's certificate | We wrote the spend with it 7 minutes after the stall. In 12 seeds of 12 the group had changed, and the write got no answer. Members cannot take a former group's word, since a forger with its keys would mint. |
| The payer steers each new key into its input's cell | A key has 16 counters, and change is found only by those. We also drew up to 2,000 entropies. Matching just 4 bits for 12 outputs took 3.6 s in place of 0.03, and the tester's payout did not finish. With 6 bits no plan was found, and 40,000 nodes need about 13 or more. |
| A sync moves each coin that came with another | In one run each on 30 nodes, 5 of 30 wallets froze whole before, and none after. But 28% and 23% of all money froze, since each coin still needs two cells. A tester found that it did nothing above 192 coins, [linked addresses](sync-links-fresh-addresses.md) and [froze healthy coins](sync-moves-coins-into-a-stall.md). It is undone. |

**Fix.** The cell's members repeat its marked settles to other nodes, and the wallet pays each such coin alone to itself. [The decision](../stalled-cells-repeat-settles.md) has the options and the cost.

An earlier account claimed that no wallet can fix this. A reviewer (a model) showed that it had overlooked steering and single moves, and we know of no proof. Two more ways were not built:

- The payer steers each output in a transaction of its own, with one input. That takes thousands of key derivations for each coin, and a new way to find change. The coins of one payment are then no longer paid at once.
- Each output's group records the certificate before the payment is final. That takes a new kind of record, a level, a round trip, and 7 writes for each of up to 1,024 outputs.

**Tests.** `a_stall_of_its_payers_cell_freezes_no_coin` and `thawing.rs` in the wallet's tests, `stalled_parents.rs` in the node's, and the scripts `stalled-parent`, `stalled-settle` and `stalled-mark`.
