# A shop on many threads

**One served shop now holds 4,000 invoiced sales a second, and no invoice was `unknown` even when 6,000 were offered. The goal of 6,000 is missed, and so is that of 100 µs for the wallet's thread, which takes 160 to 180.**

## The problem

[On 40,000 nodes](where-the-time-goes.md), 97% of the slowest payments waited for one shop's thread. On one machine, `thistle-lab shop` at 3,000 a second did not end, and 78,360 new invoices were `unknown`.
That thread took 450 to 490 µs a sale without the balance's check of coins, on a crowded machine.

## The options

| Option | Verdict |
|---|---|
| A *porter* thread for the host's own socket | Taken. The host keeps its identity, so its watches and passes stand |
| *Deputies*: whole hosts on other threads, for whole operations | Taken, for certificates. Each serves one stretch of the addresses, so zones and key agreements are not repeated |
| The watch at a deputy too | Not built. Members would go on pushing to the old socket for 60 s |
| Deputies that share the porter's socket | Not built. At about 25 datagrams a sale, the porter would be the next serial part |
| Another allocator | Not tried here. It is [no gain for nodes](a-turn.md), which are the same program |

Both begin when the thread has run for a third of 250 ms. Their turns are at least 1 ms apart.

## The bottleneck, in the order in which it moved

Each run is `thistle-lab shop --nodes 40 --rtt-ms 80` with 4 or 6 payers, **once,** on 32 idle cores. Each row has the changes above it.
We did not run them apart, so no figure is one change's gain by itself. `experiments/busy-shop/probes.patch` has the counters, and some of these runs had it.

| With | Offered a second | What happened | The cause that was left |
|---|---|---|---|
| Porter, deputies, and 3 pushes of each note in place of 7 | 3,500 | 14,163 invoices `unknown`, and no end | The balance asked after every coin |
| That check in the background, and a longer wait under load | 4,000 | None `unknown`, and no end. The machine was 89% idle | By the code, each look fetched the pages that this copy had just stored |
| A leader waits for its own fold. A busy watcher gets more of a shared subnet's bytes | 4,000 for 10 s | 2,818 a second, p99 4.7 s | A listing took 400 to 800 ms: the inbox's size swung, so its parts were too few |
| A busy inbox is read from bookmarks | 4,000 for 60 s | **3,942 a second.** A listing took 110 to 140 ms | At 5,000, no end. Arrivals named notes that were cleared, and each member was asked for each |
| Arrivals leave those out | See below | | |

A node sends one subnet 4 MiB a second. At 6,000 a second each member's pushes alone were 6.3 MB, and are now 2.7.

## The result

Times are p50 and p99, in ms. No run had a violation or an `unknown` invoice. The second is of the build before the last.

| Offered | Paid a second | Making the invoice | From the bill until the event | Both | The wallet's thread, µs a sale |
|---|---|---|---|---|---|
| 3,000 for 20 s | 2,904 | 355; 723 | 318; 455 | 680; 1,079 | 179 |
| 4,000 for 60 s | 3,942 | 440; 745 | 382; 647 | 824; 1,290 | 179 |
| 5,000 for 20 s | 3,865 | 1,859; 5,275 | 555; 884 | 2,422; 5,943 | 173 |
| 6,000 for 15 s | 4,255 | 3,124; 5,878 | 557; 909 | 3,680; 6,400 | 164 |
| Watch-only, 2,500 for 15 s | 1,296 | 7,516; 14,479 | 504; 4,422 | 8,248; 15,351 | 297 |

**At 4,000 the wait grew:** the p99 was 914 in the second tenth, and 1,376 in the last. Ten minutes were not run.
**The watch-only shop is far behind,** and took 828 MiB. It shared one address's bytes with the copy that cleared its notes, and each of its invoices reads the log. We did not trace it further.

Served payers share transactions, so these runs need few certificates. In `run`, 3,000 payers that paid one wallet 3,000 a second for 6 s on 100 nodes had a p50 of 327 and a p99 of 427, with deputies at work.
No large fleet has had deputies yet.

## Wrong guesses

- **That the thread was the only limit.** Three waits on the network stood in front of it, and the machine was mostly idle.
- **That 64 parts would mend the listing.** A test of a shop with 5,000 coins then failed, and passed again with 16.

## What it costs

A busy inbox's note comes by 3 pushes, so with two of those members faulty, one lost datagram delays it until the next listing. A busy shop says `unknown` after up to 24 s, not 4.
A busy watch-only wallet checks that an inbox has a note after 5 s, not at once. Deputies open up to 4 more sockets.

## What stands in the way

1. **The wallet's thread.** Its profile is flat: claims 25%, the log's turn and fold 19, copying to the shop's books 9, chores 6, and making invoices 8.
   Across those, the allocator is 17%, the store's filters 8, copying memory 7 and hashing 5. A sale makes about 15 reads of absent keys, which a fold in batches could share. That is not built.
2. **Bursts.** All invoices that wait for one look are answered together, so their notes come together, and above 4,000 a second some pushes find no share.
3. **Round trips.** An invoice waits for a page and a head, and for a look that begins after it: a listing and then the log. With the payment's own 3 or 4, that is over 500 ms at 80 ms even when idle cores abound.
