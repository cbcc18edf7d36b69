# A disk with too many writes

**The problem.** In [`peak`](figures-of-0.7.0.md) a commit took 29 ms, and the median payment 455 ms. Yet [a model](../experiments/commits/model.c) of 200 writers made twice as many commits on the same kind of disk, at 10 ms each.

**Linux was holding the writes back, and nodes did not slow down enough for that to end.** They now do, and the median is 320 to 370 ms. The p99 is still 0.6 to 1.4 s, for lack of cores.

## Method

Each run had a 32-core VM to itself, with 200 nodes at 80 ms and no LTO. Its disk is ext4 without a journal. Hosts differ, and in some runs the VM waited minutes for its host's cores.
So variants of the steady load took turns every 3 s within one run. Those figures are the payers' waits. Each row is **one run.** `experiments/commits` has the tools, and `phases.patch` the first switches, for `6bf4529a`.

## Where a commit waited

`sleeps.py` samples the nodes' stacks in the kernel. It showed two states:

| | Free | Held back |
|---|---|---|
| Requests to the disk, a second | 53,000–63,000 | 21,000–27,000 |
| A node's time in commits | 18–36% | 85% |
| Its time in `wbt_wait` | None seen | 42–46% |
| The median payment, ms | 296–320 | 490–535 |

That is the kernel's throttle on writes. As we recall its source, it stops all writes once a limit is reached, and on a disk with a cache lets the next batch go only when the last is complete.
While more nodes wait than fit a batch, that never ends. We did not measure the limit.

Nodes already [spaced their syncs](a-shared-disk.md) by 8 times their wait for the disk, but by at most 16 ms. That is less than a held-back commit takes, so it did nothing.

| `calm` at 1,000 a second | p50; p99, ms |
|---|---|
| A limit of 16; 30; 45 ms | 537; 732, 548; 732, 553; 766 |
| A limit of 100 ms, and 3; 4; 6; 8 times the wait | 320; 396, 310; 411, 310; 373, 313; 367 |
| The same with 5 times, averaged over 8 syncs; over 2 | 316; 382, 322; 421 |
| At 400 a second, a limit of 16; 30; 45 ms | 339; 440, 296; 374, 293; 388 |

So only the limit changed. Once the disk is free, the spacing settles at about 20 ms. A node that syncs seldom still makes 8 syncs in a row at once.

The second and third rows have three more changes, which were not timed apart on real nodes: the next two sections, and a fault in the lab's delays.
A datagram that fell due during a turn counted as work left over, and the node then skipped its pause.

**The price.** A node that syncs over 10 times a second, on a disk that has become slower than it was by 13 ms, adds 50 ms to the usual step. A slow disk of a node's own was not measured.

## A busy payer's entries

Busy payers made 15% of the payments, and up to 46% of the slowest. Their heads already overlapped, but only up to 16 KiB, and each repeats the additions that are under way.
A head also filled up while its page was being stored. In virtual time, for an entry of 700 bytes every 15 ms:

| Room in a head; under way, KiB | p50; p99 at 100 ms | At 150 ms |
|---|---|---|
| 8; 16, as before | 122; 173 | 189; 297 |
| 12; 16 | 126; 186 | 215; 290 |
| 8; 64 | 103; 128 | 187; 281 |
| 12; 64 | 103; 104 | 162; 204 |
| 16; 128 | 103; 104 | 154; 155 |

We took 13 and 64, since a value of over 16 KiB cannot be abridged. A busy network still gets 16 KiB at most. It costs bytes: more heads, and longer ones.

## Starting one by one

Each transaction let all other tasks of its host run before it started, and so did the next. On a host that was short of cores for a moment, orders queued for that alone: 4% of them, for 94 ms on average.
Now 8 start together in a turn. **No gain is shown on real nodes.** On a quiet host with disks in memory it changed nothing: the p99 was 379 ms as it was, and 380 with no such wait.

## All of `peak`

**The usual payment gained 100 ms or more, but the goal of 500 ms for the p99 is missed, and on slower hosts the p99 got worse.** The last 15 s decide it, from the moment that 32 nodes restart.
Rows in one group ran on one host. No run had a violation. The later groups also have others' changes, such as facts in batches.

| Seed | Spacing | p50; p99; p99.9, ms | p99 for each 5 s | Slowest burn, s |
|---|---|---|---|---|
| 903 | Up to 36 ms, with the old heads | 487; 835; 1,218 | 790, 690, 741, 626, 435, 464, 734, 993, 643, 919, 883, 847 | 15 |
| 904 | 4 times the wait | 320; 676; 893 | 481, 392, 392, 555, 360, 350, 390, 494, 401, 883, 502, 453 | 8 |
| | 7 times | 319; 598; 810 | 483, 492, 434, 409, 354, 344, 423, 380, 409, 816, 475, 425 | 10 |
| 905 | Up to 16 ms, as before | 457; **993**; 3,415 | 917, 641, 613, 488, 798, 510, 606, 703, 592, 1830, 2212, 925 | 19 |
| | As built | 352; **1,375**; 1,723 | 468, 433, 388, 629, 398, 365, 803, 411, 558, 1742, 904, 1015 | 12 |
| 906 | As built, under a profiler | 368; 1,047; 1,274 | 528, 461, 401, 564, 438, 416, 497, 532, 759, 1274, 991, 1121 | 18 |

With seed 906, `half` had a p50 of 307 ms and a p99 of 415, which is no gain. `phones` had 336 and 349 with 116 syncs, as before.
A payment of `peak` took 180 KB where it had taken 160. Longer heads are the likely cause. Wallets used 6.8 ms of CPU with seed 905, and 5.9 with the old limit.

Those last seconds are short of cores, and [later timers](a-jammed-disk.md) showed that the disk is held back again too. The profile had these in use, on a host without AVX-512:

| Seconds | Wallets | Nodes that stayed | Restarted nodes | The trees' flushes and merges | All |
|---|---|---|---|---|---|
| 8 to 14 | 8 | 13 | | 1 | 22 |
| 45 to 49 | 7 | 12 | 5 | 2 | 26 |
| 51 to 58 | 7 | 12 | 3 | 3 | 25 |

So catching up is only 2 or 3 cores, and lasts 4 s. The trees take more as the run goes on, and all 200 fill at about the same pace.

## What lost

| Option | Result |
|---|---|
| Wait for the frame's pages, and let the folder's sync flush them | A commit halves in the model, from 10.0 ms to 5.5. But without a journal the name can reach the disk first, and with a journal on another device the frame is not flushed. Not built |
| Both waits at once, on two threads | 16.6 ms in the model |
| Give each node's inodes a block of their own | 8.7 ms in the model |
| Write only a slot's addition to the journal | Whole slots are three quarters of its bytes. But leaving out two thirds of each long frame took the median only from 503 ms to 495, on a held-back disk. It needs a new format |
| Delete a journal's spare copy before the system writes it | Those VMs keep such pages for 10 minutes anyway. The patch also wrote more, probably since ext4 flushes a truncated file when it is closed |
| On full cores, a node that catches up outside its groups rests for 3 or 8 times each turn | A p99 of 1,422 and 1,367 ms, against 1,375 without. `give-way.patch` has it |

**Wrong guesses.** We blamed the order of the two flushes, then the bytes, and then the spare copies. The stacks should have come first. We then blamed catching up for the last 15 s, before we had a profile.

## The roofline

With its disks in memory, 20 s of `peak` had a p50 of 262 ms and a p99 of 379. The wire takes 240. So the shared disk still costs about 60 ms, which is half a spacing and a commit for each step.
What stands in the way now is CPU: 16 ms at nodes and 7 at wallets for each payment. Merges could run at a low priority, their parity uses the slowest engine, and whole slots fill the trees. None of those was tried.
When calm, the slowest are payments of busy shops. Each intent follows the income that its shop has not logged yet, and probably waits for a page of it.
