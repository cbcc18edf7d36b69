# A spend's CPU

The goals: a quarter of FastPay's CPU on 7 nodes, no more than FastPay's on 200, and on 1,000 within 1.5 times that.
Figures are µs of node CPU a spend. "32 cores" is a VM that ran nothing else, with old and new alternating. "8 cores" is
part of a busy one. One binary varies by 20% from run to run on either, so small changes ran *side by side*: at once, on
the same cores. Even that is good only to about 3%.

## 1,000 nodes: the benchmark was at fault

`saturate --nodes 1000` cost three times what 200 nodes did. The guess was the fixed costs of a turn. But it kept 2,048
spends in flight whatever the fleet, which left 1,000 nodes with a fifth of the work each, and 15% of a profile was the
Diffie-Hellman of first meetings, which 200 nodes finish while warming up. On 32 cores:

| Fleet | Warm-up | In flight | Spends a second | CPU |
|---|---|---|---|---|
| 200 | 1 s | 2,048 | 14,366–15,451 | 1,561–1,702 |
| 1,000 (older code) | 1 s | 2,048 | 3,481–4,068 | 4,929–5,837 |
| 1,000 | 31,250 spends | 2,048 | 5,457–5,598 | 3,112–3,317 |
| 1,000 | 31,250 spends | 10,000 | 11,114–11,524 | 1,773–1,907 |

The rate doubles with more in flight, so 2,048 was not "as many as the network will take". The last row is now the
default, and the warm-up is reported beside it (4,087–4,514). **The nodes did not get cheaper.** The other rows are real
too: a node with little to batch costs more, and among 40,000 nodes, with 16,384 peers cached, first meetings never end.

## 7 nodes: a flat profile

Signatures take 22%, copying memory 10%, system calls 11%, the store's threads 7% and its reads 6%. Most of the copying
and of the hash lookups is waiting for memory, so the figure follows the machine's other tenants.

| Attempt | Result on 8 cores | Kept |
|---|---|---|
| No overflow checks inside `curve25519-dalek` | 417 → 378 in the first pair, but only 1–4% less in four more | Yes |
| Hashing keys in whole words, and the three caches below | About 3% less, for 18 MiB more at saturation | Yes |
| `mimalloc` | 335 → 340, and twice the memory | No |
| Whole-program optimisation in one unit | 371 → 384, and a far longer build | No |
| `SCHED_BATCH`, so that a woken node does not displace its sender | 1,335 → 1,210 on 200 nodes, but 4,131 → 4,258 under real payments; one run each | No |
| 1,024 or 512 in flight, for a smaller working set | 375–394 and 379–440, against 385–413 | No |

In all, 420–432 became 401–408 side by side. Alone, on the cores where FastPay took 2,206–2,286, it is 385–413, or 0.18
of FastPay. On 32 cores two sittings gave 512–570 → 437–533 and 553–574 → 489–572, with no FastPay beside them. Neither
the eight clients there nor the block cache's 128 shards explain that gap: each was tried on 8 cores.

## A sync

On ext4 without a journal, `fdatasync` waits for the disk up to three times: data, inode and flush. The inode is written
because its time changed, and we found no way to write a file without that. In a C model of 900-byte syncs 2 ms apart,
side by side, less the sleep's own 17 µs:

| Journal | µs a sync |
|---|---|
| Padded 256 KiB at a time, which Linux then caches in large folios | 77, 79, 68 |
| The same, with one write of the head and not two | 75, 79, 69 |
| **Padded a page at a time** | 71, 74, 64 |
| `O_DIRECT` with `O_DSYNC`, which needs aligned buffers and a fallback | 69, 70, 60 |

Skipping syncs that no message waits for would save 1.6% of them (466 of 28,916 on 200 lightly loaded nodes), and was not built.

## Real payments: profile late

A profile of the first seconds showed no store reads, because the stores had no files yet. After 36 s, listing inboxes
was 11% of node CPU. Only inboxes of 8 notes or more were remembered, and listing a smaller one read a block from every
run. Remembering them all took 3,867 to 3,477 (one pair side by side: `trace calm --rate 350 --seconds 45` on 12 nodes).

## Twice the load

The goal is 90% of the best rate. Three things slowed the overloaded stretch, and none was refusals.

1. **Parents had left the cache.** Store reads went from 7% to 15% of a node. A second cache holds the last 57,000 to
   114,000 saved spends. It is asked only when the small one misses, since one large table was slower.
2. **Neighbours fell behind each other's logs,** now and then. A page was cut before its superseded entries were dropped,
   so it carried half of what it could. A reader that was 2 to 4 s behind no longer remembered the entries, and read the
   store for each, six times over: 47% of one profile. Pages are now filled, and memory reaches back four times as far.
3. **The store grows.** Merging goes from 5% to 11%, and a read that misses gets dearer. This remains.

`saturate --nodes 7 --seconds 5 --offer 2` on 32 cores:

| Code | Best rate | Overloaded | Share of the best | Share of the control |
|---|---|---|---|---|
| Before | 9,958–10,575 | 9,857–11,423 | 0.93, 1.04, 1.09 | 1.01, 1.05, 1.15 |
| With 1 only, another sitting | 12,512–13,549 | 8,943–11,287 | 0.90, 0.68, 0.81 | 1.05, 0.85, 0.99 |
| The same, and windows that stop growing once replies queue; dropped | 12,799–13,611 | 7,680–10,876 | 0.74, 0.80, 0.60 | 0.84, 1.02, 0.79 |
| With 1 and 2 | 11,930–12,947 | 10,592–11,020 | 0.89, 0.85, 0.88 | 1.00, 1.07, 0.99 |

The old code met the goal in that sitting only because its best was lower. With `--backlog 32768` on 8 cores:

| Run | Share of the best, before | With 1 and 2 |
|---|---|---|
| 15 s, old and new side by side | 0.80, 0.77 | 0.86, 0.83, at a rate 11–14% higher |
| 20 s, alone | 0.92 | 0.96, 0.94, **0.55, 0.56** |
| 10 s, 128 clients, the whole backlog | | 0.86, and 0.73 of the control |

In the two bad runs the nodes used only 3 to 4 cores. During the second, other work filled the machine and its disk. That
is the likely cause, but it was not shown.

So the goal is still missed. Most of what remains is the growing store: with few clients, the control has no overload
and is as slow.
