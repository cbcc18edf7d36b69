# Many coins

## The problem

Testers (models) paid a served shop 15 times a second. It merged only after 5 s without income, so never, and each balance
asked after every coin. After 20 minutes a balance took 6.5 s, and half were incomplete. A sync merged 960 coins, and an idle one none.

All times below are from `experiments/large-wallets`, with 7 nodes and the wallets on 4 cores of a machine whose load was 50 to 200. They are single runs. Trust the counts more.

## A balance

Three things grew with the coins of a served view key. We knew only the first, and each showed once the one before was gone.

| Cost | Change | By itself |
|---|---|---|
| 7 requests for each coin, in each balance | Above 256 coins, a pass in the background, whose date the balance gives | No request for a coin. 25,000 coins took 2,650 ms before |
| Nobody clears a view key's inbox. Each look listed it all, and so did each renewal of the watch. Above 32,768 notes the wallet also forgot which it had met, and fetched them again | `Arrivals`: members tell what has come since a bookmark | 7 requests, where one listing of 4,100 notes took 175 |
| The check that the inbox still has each unlogged note fetches it from all 7 members, in rounds without a pause | 500 notes a second | At most 224 requests a second |

With the first two, a balance took 13 ms with 100 coins. With 10,000 it took 100 to 600 ms while that check ran, and 12 to 21 ms after it. With 100,000 it fell from 500 to 18 ms. We did not time the third.

| Option | Why not |
|---|---|
| Never ask in a balance, at any size | It narrows the promise for every wallet, to save two round trips. Up to 256 coins the answer is as before, field for field |
| Keep the last pass's date in the store | A server that starts after a month would say `complete` with a date a month old, to callers that do not know the field. Now a run's first pass goes at full speed, and is waited for |
| A snapshot of the keys for each pass | 32 bytes a coin, read in one turn. A cursor takes none, but it also meets new coins, so a pass does not end while they come much faster than 256 a second |
| One bookmark for the group, after any whole listing | Wrong. A member may store a note before the bookmark, and be left out of the listing's majority. So a bookmark counts only for a member that was itself read to its end |

A member that has restarted gets a bookmark again only with the next whole listing, which comes when fewer than 5 are left. At level 1 a long inbox is still listed whole, after one more round trip.

## Merging

Each merged coin takes four requests to a group: the question after its key, its parent's settle, its spend and its settle. The first guards against other
software and stalled cells, and the second is saved only for coins of the last minute. So the cost for each sale is what it was, and the choice is when to pay it.

| Option | Result |
|---|---|
| Only in a lull | The bug |
| As fast as coins come | Not built. It doubles a shop's load at the very peak |
| After 30 s without a lull, at a pace that follows the excess, and only below 2,000 payments a second | Chosen. At 15 sales a second the coins stay under 500, and a payment beside the merges takes its usual round trips |

Our first pace lost the unused part of each gap, and let 15 sales a second reach 615 coins.
Our first sync counted a merge as done once the log had it, and would have tied up every coin behind a fault. A failed merge now keeps its place among the 64.

`send all` with 25,000 uncollected payments took 65 s before and 58 s after. The nodes on the same cores bound it, and the wallet's profile is flat, at about 1.2 ms a coin.
We did not measure what merging under income does to the lab's loads.

**Next.** Merging the newest coins first would save their parents' settles, which is a quarter of the requests.

## Memory

`memory.py 24 40000` pays a served shop from a served treasury. MiB of anonymous memory:

| Payments | 40,000 | 160,000 | 320,000 | 480,000 | 640,000 | 800,000 | 960,000 |
|---|---|---|---|---|---|---|---|
| Treasury | 117 | 259 | 270 | 317 | 320 | 335 | 336 |
| Shop | 84 | 229 | 282 | 310 | 315 | 317 | 323 |

We expected a leak, and a heap profile after 60,000 payments showed none. What grows is the block cache of each of a server's two stores, up to 64 MiB each.
All else that was live has a bound: journals 8 to 12 MiB, certificates 7, and the watch's notes 5. At 360,000 payments about 200 MiB were in use, and the allocator held 100 to 145 more that were free.

We left the caches as they are. The busiest shop needs them for its filters, and the library can neither keep data blocks out of a cache nor resize one.
A view key still keeps about 100 bytes in memory for each payment that no copy with the seed has logged.

## A restore

A treasury that has paid 240,000 rows derives each row's key again, since the log has only the plans. The aim was half of 0.6.0's time, and **we missed it**.

| Samples of 2 ms | The wallet's thread | Other threads | Time on 4 cores |
|---|---|---|---|
| 0.6.0 | 1,930 | 10,480 | 18.3 s |
| Without the notes and their public keys | 2,500 | 8,070 | 17.3 s |

Before that change this release had 4,330 and 15,300, on busier cores. Its thread does more than 0.6.0's, since a payout's rows are now items in the store.
The fold and the derivation also took turns. A restore now derives the keys of the next entries while it folds. It took 10.4 s against 0.6.0's 16.0 in one pair of runs, and 37.9 against 41.3 in another, on starved cores. Both used a fifth less CPU.

**Roofline.** Each row takes two scalar multiplications, about 60 µs with their conversions. With many cores the bound is the wallet's thread, at 20 µs a row for six writes to the store.
Compressing the points in batches would save about a seventh of the first. Halving the second takes fewer tables for a paid item.

## Every call

`calls.py` times commands and API calls on a small wallet and on a large one. We ran it once, on starved cores and while the large wallet's server was merging, so only the order says something.

| Call | Small, large in ms | Cause |
|---|---|---|
| An idle `sync` | 40, 255,000 | The sync before it had stopped merging, we think because its merges were late. A sync now goes on after those, which a test shows |
| `verify --to-genesis` | 72, 66,000 | It walks every ancestor |
| `/v1/history.csv` | 21, 35,000 | 200,000 rows. The view key, which was not merging, took 3,000 |
| `/v1/payouts`, `payouts` | 5, 2,000 | It reads every item, and looked up the batch of each. It now does the second once for each batch |
| A balance, a status or an invoice | 10, 300 to 1,100 | 1,000 addresses make 2,000 listings for each look |

**Next.** The listings of 1,000 addresses, and totals for each payout that the fold keeps. The library's calls and the page's drawing were not timed.
