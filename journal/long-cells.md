# Repairing long cells

**Problem.** A node with 10 million records should be replaced in 5 minutes, with the 99th percentile within 1.5
times its calm value.

## First design: item by item, behind a leader (4025be8)

At first all six neighbours' scans of a cell ran abreast. Each listed all that was lacking, and looked it all up
again whenever another had fetched some. Then one scan led and the others followed with equal digests. In the test with
12,000 records that cut the entries listed to a wiped node from 69,708 to 17,130.

`repair --records 2000000 --nodes 8 --threads 2` at 500 spends a second, one run each. Two fleets, with and without
delay, shared a quiet 32-core machine and its disk, and each run was stopped after 150 s in all.

| | No delay | 80 ms round trips |
|---|---|---|
| Abreast | not done | not done |
| Led | 75 s, with the eviction at 48 s | not done |

In the run that ended, the 99th percentile was 9.4 s against 63 ms when calm. One piece of bulk work a turn was tried
and dropped: it ties the repair to the speed of fsync, and took 363 s for 1 million records on an overloaded machine.

Reading the code gave three causes. They were removed together, so their shares were not measured.

- Every copied record entered the copier's log. Its neighbours read that at 512 entries a round trip, and had to reach
  its end before the copier's report counted in any cell.
- Every record cost the copier a signature check, and each of five witnesses a listing and a question about its mark.
- The budget let 20 ms of unused time be spent in one turn, with payments waiting behind it.

## Second design: chunks that the group vouches for

The copier asks all members for the next 32 KiB of a cell. One sends the bytes, and the others their digest. A digest
that 3 members share does four jobs at once: it proves the marks, shows that those members hold nothing else in the
range, stands for the items in the copier's log, and tells those members that they need not read that entry.

| Option | Why not |
|---|---|
| Check signatures on a second thread | The node would stop being deterministic, and the log and the witnesses would cost as before. |
| Let the newcomer vote before it has the old records | It could acknowledge a second spend of an old key. The other six carry the cell meanwhile anyway. |
| Leave copied records out of the log | A neighbour that had compared the cell earlier would count the copier's report without holding its records. |
| Hide log rows from the neighbours known to hold them | The copier would have to know when their disks are rolled back or swept. A reader that checks a digest against its own memory needs nobody's word. |
| Skip signatures on the word of 3 | Safe inside the premise. But 3 liars could then plant unsigned records on honest disks, and 5 honest members are there anyway. |

On real stores honest members do differ: a write is under way, or they heard a burnt key's spends in different orders.
In a 100 s run of the `disks` trace on 10 nodes, with a wipe, a rollback, a loss and a join, 546 chunks had 5 or more
holders, 34 had 3 or 4, and 22 were asked for again.

## The pace

One or two runs each. Waits are `saved_ms` p99, calm and then during the repair. All ten nodes share one machine and its disk.
Rows from 8-core VMs, whose speed drifts, are for 250 spends a second unless they say otherwise.

| Pace | Run | Repaired after | p99, ms |
|---|---|---|---|
| The whole budget (e1bf9de) | 10 million, 32 cores, 500 a second | 56 s | 4.6, 33 |
| 16 MiB/s for each copier (1162121) | 3 million, disk | 53 s | 3.6, 32 |
| | 3 million, tmpfs | 52 s | 2.1, 20 |
| Done in 150 s, at least 4 MB/s each (acd8412) | 3 million, disk | 64 s | 3.7, 17 |
| | 3 million, tmpfs | 63 s | 2.1, 4.1 |
| Done in 220 s, at least 2 MB/s each, chunks of 32 KiB for 48 | 2 million, disk | 77 s | 3.3, 3.7 |
| Done in 220 s, at least 16 MB/s for a whole node's cells (chosen) | 2 million, disk, 500 a second | 66 s; 67 s | 2.3, 4.2; 2.3, 5.8 |
| Item by item (4025be8), alternating with the row above | the same | 53 s; 57 s | 4.3, 188; 5.2, 2,380 |

So the waits follow the bytes a second, and the copy is as slow as five minutes allow. That is a real price: the group
is a member short for 4 minutes where 1 would do. A second silent member therefore lifts the limit.

Wrong guesses:

- We took the disk for the cause of the 33 ms, and made the store sync its merges in steps. On 8 cores the wait was
  nearly as bad on tmpfs, so the processor counted as much.
- We set a pace for each copier, expecting 3 of them. There were 7, and every member reads for all of them.

**With no delay the target is missed.** The p99 climbs as the copy goes on, as the copiers' merges grow. We blamed seven
stores merging on one disk, and tried three ways to write. The runs were in this order on one VM, at 500 spends a second,
with a calm p99 of 2.0 to 2.3 ms. The first and last rows write alike, so the VM's drift, or other changes between those
builds, outweighs any difference. The cause is not confirmed, and rests were not kept.

| Merges | p99, ms |
|---|---|
| Synced in steps | 4.2, 5.8 |
| With a rest of 10 ms after each step | 8.7, 9.2 |
| Synced at their end | 11.0 |
| Synced in steps | 11.7 |

**At 80 ms** a run of 5 million records then had a p99 of 5.9 s against 164 ms. The copy now outlasted the eviction, so
for two minutes seven nodes were each unsealed in one cell, and held its requests in silence. A client has one window for
each node, which those requests filled and shrank, so the nodes' other cells waited too. A copier now refuses at once.
With 3.5 million records, the p99 was 404 ms before (on tmpfs) and 186 ms after (on disk), against 162 and 163 when calm.
The run of 5 million was not repeated.

**Payments do not starve it.** With 12,000 spends a second offered where about 6,000 get through, 2 million records were
repaired after 98 s. The load fell to 4,200 a second meanwhile.

## The horizon

This is the horizon without [standbys](standbys.md), which came later.

A record of about 300 bytes costs 371 on the wire, with all digests and headers (`repair --records 1000000 --rate 1`).
Copying starts about 15 s after a loss, which leaves 585 s. These figures are computed, for one node that copies everything.

| Link | Limit | Spends alone | With slots and clearances, [780 bytes](store.md#on-a-real-node) |
|---|---|---|---|
| 100 Mbit/s | The link | 20 million | 8 million |
| 1 Gbit/s | The budget, 133,000 items a second | 78 million | About 50 million |

At 33 million spends a year, that is 7 or 3 months on the slow link. With all eight nodes behind one 100 Mbit/s limit, 2.1
million records took 103 s and no datagram was dropped. But the copiers' queues added up there, to a p99 of 269 ms against 10.

## Chunks stand in for no comparison

Up to 0.5.0, a scan skipped the ranges in which its neighbour had named a chunk. That made a key pay twice in
[two](bugs/logged-chunk-is-skipped.md) [ways](bugs/stale-skips-hide-a-saved-spend.md). Each was patched by one more rule for when a skip lapses,
and nobody could show that there was no third. So the skips are gone: chunks fill the store, and each neighbour is then compared in full, by digests.

It costs 12 units of the budget for each record, beside the 6 for storing it. By computation, the horizon above stays at
100 Mbit/s, and falls from 78 to 26 million spends at 1 Gbit/s. The tests of narrow links and of bytes sent pass unchanged. No real repair was timed.

One shortcut stays. A chunk in a neighbour's log is not compared if this node has held a chunk of that digest. The digest covers all keys and
items, the neighbour logs singly whatever it did not store just so, items only merge upward, and dropping any item forgets all digests.
So this node holds all that the entry stands for, whatever the neighbour has gained since.

## Limits

- A spender can make members hold different bytes, with two signatures or a burn. Where 3 members agree on no chunk, it
  is copied item by item, with no leader now. Spoiling every chunk takes such keys all through the history, about one
  record in a hundred. That was not measured.
- A liar that is asked for the items can hold a part up for 2 s before it is passed over.
- Chunks are read on the node's one thread, and the budget does not know how long a cold disk takes.
- A new neighbour that lacks nothing is sent only digests, but both ends still read the whole cell once.
- The simulator's cells are too short for chunks. `long_storms.rs` searches them instead.
