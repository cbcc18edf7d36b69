# A jammed disk

**The problem.** [`peak`](figures-of-0.7.0.md) had a p99 of 561 to 859 ms on 0.7.0, and the goal is 450. Without LTO, or on a busy host, every payment of its last 15 s took over a second.
[We had blamed the cores.](a-full-disk.md#all-of-peak) **But the disk also jammed when 32 nodes restarted, and stayed so.** That jam now ends. The goal is still **missed.**

## Method

Each series had a 32-core AMD EPYC VM to itself, with 200 nodes at 80 ms and one ext4 disk without a journal. Each row is **one run,** and *stolen* is the time that the VM waited for its host's cores.
`experiments/commits/paces.patch` has the switches, timers in each turn, and `profile.py`, which prints the cores, the disk and the waits for each 3 s.

## Where the time went

`36c316fd` without LTO, seed 9101:

| | p50; p99, ms | p50 from 45 to 48 s; from 57 to 60 | Cores busy from 45 s on, % | Stolen, s |
|---|---|---|---|---|
| As it was, under `perf` | 405; 1,936 | 1,433; 1,272 | 80–82 | 112 |
| No sync of the folder, which is unsafe | 353; 1,804 | 1,222; 545 | 82–84 | 81 |
| No flush of the trees, with journals that grow for ever | 354; 2,083 | 1,293; 494 | 81–85 | 20 |
| Disks in memory | 283; 1,072 | 678; 297 | 91–99 | 4 |

Wallets took 8.5 cores, nodes 11 to 14, restarted nodes 3 to 4.4, and the trees 1 at first and 3 at the end. Timers in the nodes then showed two states, on a busy host:

| | Before the restart | After it |
|---|---|---|
| A sync, ms | 7–14 | 140–165 |
| Of that, waiting for a core | 2–4 | 19–22 |
| A node's time in pauses, % | 64–76 | 0–2 |
| Writes a second; MB | 17,000–31,000; 190–410 | 8,000–10,000; 210–360 |

With the trees' threads at the lowest priority the cores were only 67% busy, and a sync took 180 to 240 ms. So it is [the state](a-full-disk.md#where-a-commit-waited) that we knew at 29 ms:
once a sync outlasts the longest spacing, nobody pauses, and the queue stays. Raising that limit from 16 ms to 100 had only moved the cliff. We did not sample the kernel's stacks again.

What pushes it over is bytes. Three quarters of what a node journals are slots, of about 4 KB each and stored whole. All 200 trees begin their merges in the same half minute, and the restarted nodes copy and merge on top of that.

## The changes

1. **A process spends at most half its time waiting for the disk.** That holds however slow a sync is, so the queue shrinks. It begins only beyond 50 ms a sync, and one stall brings no pause.
2. **A busy node's journal grows to 8 MiB,** for 12 to 24 s by its salt. It merges a quarter as often, and not when its neighbours do. A node that writes under 85 KB a second is as before.
3. **No zeros follow a frame of 32 KiB.** They doubled the bytes of a bulk copy into a new journal.
4. **A hearing walks and seeks less.** Each turn looked through up to 2,048 arrears for each cell, and sought in every run for doubts. Those were 7 and 5 of a fleet's 290 hundredths of a core while cells changed hands.
   The walk now jumps, and a list of files keeps the rows of small tables that are often scanned.
5. **Parity takes the library's quick engine** once a process has protected 64 MiB in a minute. The plain one was a sixth of the trees' threads, and a fifth of a repair. The price is 8 MiB, for good.

Without LTO, seed 9301, in this order. All have 3 to 5.

| | p50; p99, ms | Longest sync, as a mean of 3 s | MB a second from 21 to 45 s | Node memory, MiB | Stolen, s |
|---|---|---|---|---|---|
| 1 and 2 | 359; 1,694 | 10 | 290–344 | 59 | 23 |
| Only 1 | 365; 1,317 | 38 | 321–432 | 53 | 32 |
| Only 2 | 336; 1,182 | 10 | 290–361 | 59 | 8 |
| 1 with a third of the time, 2, and pauses even with work left over | 324; 1,082 | 10 | 297–358 | 59 | 1 |
| 1 and 2 | 331; 746 | 11 | 293–435 | 59 | 1 |

So either keeps the disk from jamming, and the p99 follows the host. What was left lay in the 6 s after the restart, on full cores.

A last series, without LTO, met a busy host. It also tried again to let nodes give way while they catch up outside their groups, now by their waits for a core. Its memory had been touched beforehand.

| Seed | Giving way | p50; p99, ms | Longest sync, as a mean of 3 s | The worst second | Stolen, s |
|---|---|---|---|---|---|
| 9401 | Yes | 460; 3,304 | 50 | 54 | 326 |
| | No, as built | 521; 2,212 | 23 | 45 | 320 |
| 9402 | No, as built | 370; 1,509 | 20 | 46 | 63 |
| | Yes | 370; 1,837 | 33 | 57 | 125 |

With as much stolen, syncs had taken 120 to 165 ms from the restart on, in two runs, and the p99 was 4,195 and 1,924. So the jam is gone, but **no lower p99 is shown against the old code on one host,** and none with LTO. Changes 3 to 5 were not timed alone.

**Giving way lost again.** It moved the worst seconds by about 10, and they were no better. So the copying is probably not the costly part, but the return of 32 nodes to their groups at once.
In those seconds the slowest payments also wait 30 to 120 ms for their wallet's thread. What a change of groups costs wallets, and spacing such returns, are the next things to try.

## The store's writes in a long rush

A bare store took 1 GiB of records of 1 KiB under random keys, at 8 MB a second, in memory. `experiments/commits/written.patch` has the program. The figures are bytes written for each byte stored, without the spare journal.

| | The first 128 MiB | The last | In all | A miss, µs |
|---|---|---|---|---|
| Journals of 2 MiB, twice | 6.0, 5.8 | 16.0, 16.6 | 13.0, 13.0 | 2.2, 2.4 |
| A busy node's, of 8 MiB | 2.6, 2.6 | 9.9, 9.9 | 7.0, 7.0 | 2.5, 2.3 |

So the writes are about halved, and **they still grow.** [The shop's rush of ten minutes](a-long-rush.md) was not run again. Most of its bytes are probably pages, which never change, so keeping long values out of the merges should gain more. That needs a new format.
A `peak` of 60 s now ends before most nodes' first large merge, which flatters it. A longer one was not run.

## What lost

| Option | Result |
|---|---|
| Leave the waits for a core out of a sync's time, and average over 32 syncs | It jammed as well, and 6 s earlier. The p99 was 1,924 against 4,195, with 304 and 344 s stolen |
| That, and the trees' threads at the lowest priority | It jammed, with a p99 of 3,638 |
| That pacing with `mimalloc` | It jammed. A payment took 15.3 ms at nodes against 14.2, in more turns, and 6.7 at wallets as before. Nodes had 66 MiB against 61 |
| Journal only a head's addition | Not built. Heads that one journal already holds are only 13% of its bytes. The rest needs a base in the tree, and a format that 0.7.0 cannot open |
| Merging in tiers | Not built. The library's trait for strategies names private types |

## What stands in the way

**The disk's requests decide the usual wait.** It takes about 55,000 writes a second, and a commit is 6 of them, with its two flushes. So 200 nodes can each sync only every 20 ms, in `half` as in `peak`.
A step waits for the fifth of 7 such periods, or for the last of 5, and then for a sync of 4 ms. That is the 40 to 60 ms above the roofline: in `half` the median steps took 102, 99 and 99 ms, and with disks in memory `peak` began at 257 in all.
Even the syncs that payments need, 35 each, are more than that disk takes at 400 a second. So letting pages and clearances wait for another sync would not shorten the period. Only [a cheaper commit](the-folders-sync.md) would, and we again found none that keeps the promise about backups.

The slowest 1% of `half` lost most in the intent, which took 200 to 230 ms, and 73 of those 121 fell due in the 3 s around the restart.

**Node CPU is flat.** Of a node's samples in a small fleet, with a restart: checking signatures 18%, commits 18, copying 11, reads of the store 11, sending 7, the hearing 4 and the trees 4.
By count a payment has about 100 signatures checked, and we found none to leave out.
