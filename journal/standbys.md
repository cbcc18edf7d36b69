# Standbys: repairing a loss without copying

**Problem.** A node that entered a group copied the whole cell first. At 100 Mbit/s that passed the promised 10 minutes after
[three months of history](long-cells.md#the-horizon), and the group was a member short all the while. Quick eviction made it
worse, since the 30 s of silence in which the next node used to copy ahead were gone.

| Option | Why not |
|---|---|
| Seal on a digest, and copy later | It restores no replicas. |
| Groups of 10 | 26 to 500 times fewer stalls by computation, but about 350 messages of a payment's own for 240, and a loss still waits for its copy. |
| Copy faster | The link is the limit, and payments [feel every byte a second](long-cells.md#the-pace). |
| **The next nodes in line hold the cell already** | Chosen. In a 20-line prototype a cell was whole 0.1 s after an eviction, with copying blocked. |

## Following cheaply

The prototype followed as a member does. A member's log seldom shows a member anything new, but to a standby all of it is new: each page
started a fetch, and a question to six witnesses. [The losers](../experiments/standbys) on the virtual network, for one payment, upkeep included
(`scale --nodes 150 --seconds 660 --payments 7425`, one run each; CPU is the simulator's on a crowded machine):

| Standbys | Messages | Of them copying | kB | CPU, ms |
|---|---|---|---|---|
| None | 338.4 | 37.6 | 79 | 8.4 |
| Following as members do | 425.2 | 123.1 | 101 | 10.5 |
| Rounds every 30 s | 343.2 | 43.7 | 92 | 9.3 |
| **Rounds every 300 s** | 340.0 | 40.1 | 88 | 9.3 |

Three things make rounds cheap. The entries come in pages that are fed anyway. By the time of the round every member's log has named the spend
with its mark, so those are the witnesses' words, and nobody is asked. And most notes and intents are gone by then.

We first planned a second cursor for each neighbour. Promotion would then have had to merge two coverages at the very moment of a hearing. With one
cursor and a list of *arrears*, promotion is fetching the list, and safety is one line: a link covers no cell in which it has arrears. A mutant takes
that line out, and the second seed of its hunt catches it. The saved cursor stays behind the oldest entry of the list.

On real processes, two fleets side by side from one binary, at 80 ms and 10 payments a second, without → with standbys:

| For one payment | 140 nodes, 520 s, a 4-core VM | 100 nodes, 420 s, 5% loss, a crowded machine |
|---|---|---|
| Messages | 341.3 → 343.8 | 387.9 → 374.2 |
| Datagrams | 322 → 336 | 442 → 384 |
| kB | 104 → 121 | 213 → 150 |
| fsyncs | 36.2 → 36.3 | 36.4 → 35.8 |
| Node turns | 295 → 299 | 329 → 324 |
| Node CPU | +4.8% | −2.9% |
| Final, ms: p50; p99 | 252; 295 → 252; 300 | 266; 468 → 267; 476 |

The last minutes' arrears were still unfetched when these runs ended, so the cost of storing is understated by about a third. A run of 20 s shows hardly any of it.
**We expected lossy links to count against standbys, and they count for them.** Without standbys, nodes there compared and copied whole cells, probably each time
that lost pings made a member look silent. With them they never did. An idle node sends 2.78 messages a second for 2.76.

## What went wrong

- **Rounds were bursts.** All links fetched in one turn, of up to 30 ms, and nodes that had started together did so together. In Long that took p99 from
  70–84 to 114–263 ms for 6% more CPU. Rounds now have a budget of their own, and each node its own phase.
- **A full link stayed full.** A pile of 2,000 writes drained in 508 to over 600 s, against 265 to 330 without standbys. Errands are now repeated slowly
  under strain, no round starts then, and a page of arrears waits 10 s, not 0.3, for another link that is fetching the same items.
- **The budget was no budget.** Listing an entry took 3 µs and was charged 1.25, so a slow turn earned a slower one. Listing and reading now cost double.
- **An empty cell is not cheap to compare.** At an eviction each new standby asked all its neighbours for a first page of every new cell at once, during the
  hearing. Such comparisons now rest while a hearing lasts.
- **A comparison was not progress.** A node with a long history and no cursors copied nothing for 8 s, took itself for stuck, and entered its groups unready.
- **A third loss all but hung on real nodes.** A standby's cells make hundreds of parts, and each scan that ended had its link search them all for each scan that waited.
  With 400,000 records the entrants spent over 90% of their time there, and had not finished after 140 s. They now take 7.5 s. Virtual time charges nothing for
  such work, so no test saw it, and we took three runs that timed out for a crowded machine.
- **A standby is never swept,** so a half of a conflict that it alone was shown cannot wait for the sweep. It is [passed on when it is stored](conflicts.md#strays).

## How many, and how fast

`horizon` simulates who holds what, on real XOR geometry with 3% churn an hour, all of it silent. Its forerunner, which refilled at half the link, gave
these shares of losses that took over 10 minutes at 100 Mbit/s:

| Age | No standbys | 2 (1.45 times the disk) | 3 | 4 |
|---|---|---|---|---|
| 1 year | 57% | 0.01% | | |
| 3 years | 98% | 0.8% | 0.05% | |
| 10 years | 99% | 8.5% | 2.3% | 0.5% |

Two are the fewest that meet a year with room to spare. Half the link is too much for payments, so we looked for the slowest refill (8,000 losses each):

| MB/s: last in line; next in line | 1 year: no copy needed; within 10 minutes | 3 years: within 10 minutes |
|---|---|---|
| 2; 2 | 99.0%; 99.95% | 97.0% |
| 1; 1 | 96.7%; 99.65% | 93.4% |
| **1; 4** | 99.1%; 99.93% | 97.6% |
| 0.5; 4 | 98.6%; 99.88% | 96.8% |
| 0.5; 2 | 97.1%; 99.74% | 94.3% |

So the pace that matters is that of the standby which is next in line, and a single loss only ever causes the slow one.

A copy that a joiner pushes out of the closest 9 is kept *and followed* down to the 12th place. Keeping it without following looked cheaper, but was not built:
after ten hours 40% of its pages would differ, and seven neighbours would each list them, which is nearly a copy's worth of bytes.

The model leaves out the sources' links, the comparisons after a join, and the copying that starts before an eviction. Beside real nodes:

| `repair`, seconds from the first loss | The model | Measured |
|---|---|---|
| 3 million records, refilled at 2 MB/s, on disk; on tmpfs | 211; 211 | 225; 219 |
| The same at 4 MB/s | 129 | 141 |
| No standbys, until all had copied and compared; two runs | 114; 98 | 107; 98 |
| The same, until a sample was whole, since copying starts before the slow eviction | 114; 98 | 86; 78 |
| 150,000 records and three losses, each until it was whole | 4.3, 4.5, 4.8 | 4.4, 4.5, 4.9 |
| 400,000 records, the third loss, with the refill held to 20 kB/s so that it needs a copy | 13.3 | 12.3 |
| 150,000 records, until refilled, with two losses; with three. Comparisons take most of so short a refill | 17; 29 | 36; 37 |

It is given each eviction's time, and nothing else. No run was on a link of 100 Mbit/s: that limit is [the older measurement](long-cells.md#the-horizon).

## The wait during a refill

**The target of 1.5 times calm is missed.** `repair --records 3000000` on 8-core VMs, one run each, with every step of over 1 ms logged. Calm itself
varied from 2.1 to 6.1 ms between VMs, and was 69 on one, so small differences mean nothing.

| Refill | p99, ms: calm; refill | Its best and worst 10 s |
|---|---|---|
| 4 MB/s, before the budget was corrected | 4.5; 37 | 3.8, 56 |
| 2 MB/s, likewise | 5.1; 24 | 5.7, 41 |
| The same on tmpfs | 4.5; 22 | 2.2, 40 |
| 1 MB/s | 6.1; 30 | 4.1, 48 |
| The same on tmpfs | 2.1; 10 | 2.6, 18 |
| 0.5 MB/s | 5.9; 17 | 3.0, 24 |
| No standbys, until whole | 5.7; 11 | 3.6, 18 |

What the logs show:

- **It is not mainly the disk.** tmpfs has the same ratio.
- **It is not the steady work.** The copying was the same in every 10 s of the first minute, while p99 moved between 3.7 and 18 ms on tmpfs.
- **The bad spells look like a full machine.** In them, steps that do almost nothing took 8 to 10 ms of wall time. Seven copiers at one pace fill their first levels
  together, and their merges wrote up to 150 MB/s for 14 MB/s copied. Seven merging threads and ten nodes then share 8 virtual cores.
- **A quorum cannot hide a chunk.** All seven members read and hash it at the same moment.

So merges were the suspect, as they were [before](long-cells.md#the-pace), but for their processor time. All those runs also had the search through the parts that is described
above. Without it, at `64e7d17`, with `--refill-s 90` and each run on an 8-core VM of its own:

| Store | p99, ms: calm; refill | Ratio |
|---|---|---|
| As it is | 2.4; 17, and 2.5; 22 | 7.1, 9.1 |
| It never merges | 3.5; 15, and 5.3; 12 | 4.4, 2.3 |
| It merges at the lowest priority | 2.8; 15, and 19; 34 | 5.4, 1.7 on a noisy VM |

**Merges make the spells, and are not the whole wait.** Without them the worst 10 s fall from 29 ms to 15 and 20, but the good ones are no better, and the target is still
missed. The search was not the cause either. What is left to try is the chunk that all members read and hash at once, in the turn that payments wait for.
Nodes on machines of their own have not been measured.

## Limits

- A third loss in a cell before its standbys have refilled takes a member's copy: 220 s, or what the link needs.
- After a join, the members count the joiner's reports only once they have compared their cells with it. That reads the cell at both ends.
- A standby that cannot keep up fetches page by page, at the prototype's cost.
- The pace of a refill is fixed. A network of over three years on 100 Mbit/s needs a faster one, or a third standby.
