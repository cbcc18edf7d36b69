# The disk that a payment takes for good

**The aim was half of 0.6.0's. It is missed: 0.90.** Four fifths of it are the pages of the two wallets' logs, and a node stores next to nothing twice.

## The account

`experiments/disk-account` has 40 wallets pay each other 3,000 times on 7 real nodes, so that each node holds one copy of everything, and heads count for little.
The payments have one input, change, and neither id nor memo. Figures are bytes of keys and values in one store, for each payment, from one run each. The network holds 7 times as much.

| | 0.6.0 | With [pages of 4 KiB](a-cheaper-log.md#the-disk) |
|---|---|---|
| Pages and heads, each in three slots | 2,117 | 1,834 |
| The spend, with its mark | 269 | 273 |
| The settle | 97 | 98 |
| Clearances | 97 | 99 |
| Ids of cleared notes | 48 | 49 |
| **In all** | **2,628** | **2,353** |

A node keeps no certificate, and drops a spend's origin when it marks it. A note goes when it is cleared.

With two inputs, in `phones`, the spends and settles take 711 for those 366: 337 for the first input, 178 for the second, and 98 for each settle.
Only the first input's row holds the transaction. The payer's entry grows by 77 bytes in each of three slots (computed).

| Beside that | |
|---|---|
| The tree's indexes and filters | 1%, with those rows in one file |
| Parity | 2% of the tree |
| The log of changes | 600 bytes a payment, until it stops at about 35 MB |
| The journals and their spares | 9 MB, whatever the age |

The lab now reports the growth of all nodes' records as `per_payment.disk_bytes`. In a short run of many wallets it is mostly their heads.
It first counted notes too, and was negative for a short `phones`, whose prologue leaves many.

## What could be cut

All of these are computed, against 2,353. None was built.

| Option | Saves | Why not |
|---|---|---|
| A settle's row points to its parent's | 64 | Rows would no longer stand alone in a chunk or a purge, and a certificate would take a second read |
| Short ballots and lengths in a slot's row | 8 | Too little for another stored form |
| No ids of cleared notes | 49 | A post to a busy shop would [scan its past](store.md#on-a-real-node) |
| A received coin's entry without its origin's root, which follows from the proof, and with short lengths | About 175 | A new kind of entry, which 0.6.0 cannot read |
| That entry without its key | About 100 | A curve multiplication for each reader |
| That entry without its origin | About 500 | A coin could not be restored while its payer's cell is stalled |

The first five together would reach 0.75.

## What stands in the way

A payment's entries are about 550 bytes, and lie on 21 disks. Half is out of reach while they do.

A write needs 5 of a group's 7, of whom 3 are honest. So a code in which any 3 of 7 pieces give the page would need no more members than a write has today, and store a third as much.
That would leave about 1,230, or 0.47. But a reader would need three answers, each piece its own proof, and a new member could no longer copy a neighbour's row: it would have to rebuild its piece.
That is a new kind of item, with its own handover.
