# What a payment leaves behind

A node keeps every spend for ever, and with it what wallets leave: archive pages, ids, clearances. [An earlier count](store.md#on-a-real-node)
gave 780 bytes a spend. The aim was 450. **It is missed:** the same kind of run now leaves 731, and one with busier wallets 501.

## Where the bytes are

Bytes of keys and values for each spend, in one node's store after a last sync of all wallets. `experiments/leftovers` makes the stores, and
the `leftovers` example of `thistle-node` counts them. One run each, on 7 real nodes; two runs of one trace differed by under 1% in each kind that had not been changed.

- **Many:** `market --rate 100 --seconds 90`. 7,000 wallets, most of which pay once or twice. 32,300 spends.
- **Few:** the same with `--wallets 500`. 22,800 spends.
- **Commands:** 40 times one `send --id` and one `sync`. Its first column is release 0.2.0.

| | Many, before | after | Few, before | after | Commands, before | after |
|---|---|---|---|---|---|---|
| Spends | 305 | 250 | 303 | 247 | 287 | 248 |
| Pages and ids | 431 | 376 | 227 | 179 | 513 | 497 |
| Clearances | 53 | 53 | 23 | 24 | 83 | 83 |
| Marks of cleared notes | 22 | 22 | 21 | 21 | 25 | 25 |
| Promises in unspent coins' slots | 8 | 29 | 0 | 30 | 0 | 72 |
| In all | 819 | 731 | 574 | 501 | 907 | 925 |
| In tree files, with indexes and filters | 839 | 751 | 583 | 511 | | |

The promises are the guards that a sync leaves, which came in between the two columns. One goes when its coin is spent, so they follow the number of coins and not
the network's age. Since 0.2.0 a page has also gained a nonce, a received payment a tweak, and a spend its parent's name. That is why the commands show no gain.

Inside the pages, after:

| | Many | Few |
|---|---|---|
| Genesis coins, with their proofs | 154 | 10 |
| Own transactions | 95 | 96 |
| Received payments | 40 | 39 |
| Notes that were never paid: the trace's double spends | 13 | 18 |
| Each page's own key, owner, ballot, signature, seal and nonce: 178 bytes | 70 | 13 |

We had taken the 780 for the cost of payments. A fifth of it is the lab's: each of its wallets has a genesis coin, where a real network has one in all.
Without those and the promises, 548 and 461 remain. The lab also gives no ids, and an id leaves 303 bytes.

## What was changed

| Change | Gain alone: Many, Few | Price |
|---|---|---|
| **Packed spends.** No transaction id where at most 8 inputs and outputs give it back, no second copy of it in further inputs, short numbers and lengths | 55, 55 | About 1 µs more to write a row and 0.4 to 1.3 more to read one, in a test build on a crowded machine |
| **Short plans** in pages. No transaction id and no last change, short lengths | 30, 29 | A reader always builds the transaction, even one that it knows |
| **Short arrivals.** The paid key follows from the tweak | 18, 17 | One curve multiplication to write it and one to read it |
| **A nonce of 16 bytes** | 6, 1 | None: it only has to differ from another copy's |

The first row and the sum of the others are each from a run of their own. The split of that sum is from the records' counts and sizes.

A chunk carries rows as they are stored, so a repair sends as much less. Neighbours compare chunks by digest, so an old store packs its old rows
as it serves them; nothing is rewritten. A wallet checks each short record against the long one before it writes it, and keeps the long one if they differ.

Numbers in pages keep their full width. Short ones would save about 10 more, but a page's size is seen by its nodes and amounts are public in the graph, so the size
would help to match a page with its spend.

## What was not

| Option | Gain | Why not |
|---|---|---|
| Compress the tree's blocks | 1.3%, measured with deflate on 8 KiB blocks | It is nearly all keys, hashes and ciphertext. |
| Marks as 16-byte hashes | 15 by this count, but 11 and 6 in tree files, measured on the same rows | The tree already shares an inbox's prefix. An upgraded store would look in two tables at every post, for ever. |
| Leave out the key of a change coin that a plan spends | About 8, computed | A page's size would tell change from received coins. |
| Refer to coins earlier on the same page | Up to about 20 for busy wallets, computed | The same, and a record would no longer stand alone. |
| Keep only a key in the page, and read the rest from the spend | About 30, computed | A restore would need a read for each record, and a stalled cell would hide history that the page has today. |
| Drop a genesis coin's proof once it is spent | 140 in Many, computed | It would flatter the lab, and save a real network 600 bytes once. |
| Shorter ballots in slots' rows | 5, computed | Too little for a second packed form. |
| 16 bytes of the address as a row's key | 28, computed | Two keys that share a row take 2^64 hashes to find, and every old store would need rewriting. |
| 128 bits of entropy in a plan | 7, computed | It hides the recipients, and one guess can be tried against every note. |
| A shorter pointer in an id's slot | About 45 an id, computed | Every copy must make the same bytes for an intent, also for one that an earlier release began. |

A coin's slot already goes with its spend, and no other record is made needless by a later one. What is left of a spend is 5 or so keys and a signature. A wallet
that pays alone adds a signed page at each end and a signed clearance, about 570 bytes before any content. Only batching lessens that, and a command that put its page off would risk the address and
memo with its disk.
