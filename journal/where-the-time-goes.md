# Where the time goes

**At 40,000 nodes the usual payment takes 1.4 times its limit. The slowest 1% take 800 times it, and 97% of those wait for one shop.**
At a tenth of the size, where that shop has a tenth of the load, the changes of 0.7.0 took the p99 from 7.4 s to 0.62.

## The questions

One machine shares its cores and its disk among all nodes and wallets, so its queue hides every other wait.

1. At the target's density, 250 nodes on 8 cores with a disk and a link of their own: which step of a payment is slow, what do the machines do meanwhile, why do nodes leave, and why do they ask about members?
   Sixteen such machines are the fewest where losing one is not a far harder blow than the target's.
2. Each change of the roster reaches every node, and ten times the nodes have ten times the changes. Does the same build hold at 40,000, and which cost has grown? No smaller fleet has that square.

## Method

    thistle-lab trace target --seed 71 --rate 600 --wallets 300000 --seconds 180   # a tenth
    thistle-lab trace target --seed 72 --seconds 150                               # in full; its fault was edited to take 2 machines
    thistle-lab run TRACE --nodes N --site @nodes --wallet-site @wallets --threads 2 --rtt-ms 80 --check-s 10 --patience-s 120 --backlog-limit L

L was 60,000 and 300,000. Nodes had 16 or 160 VMs of 8 cores, and wallets 8 or 80 of 3, with an MTU of 1,500. The builds had no link-time optimisation.
The VMs' speeds vary, and their tunnels and supervisor use their cores. The nodes' disks were a layer that can simulate a power cut, where an fsync takes about three times the usual operations.
Each column is **one run.** They took 28, 25 and 402 core-hours. [Their reports](../experiments/full-size) have every figure, under [`time`](../docs/lab.md#the-report-of-run).

*Before* is `8329b762`: 0.6.0 with its bugs fixed, and no keys agreed ahead. *After* is `762ff027`, which adds the bridge, bans, far facts, the cheaper log and wallet, and fewer lists of stalls.
It lacks the cheaper copying and the testers' fixes. These runs do not tell the changes apart; each one's own page does. We did not run *before* at the full size, since it collapsed at a tenth.

## The limit

A payment is three exchanges in a row, and each needs a sync before its answer. Three round trips of 80 ms, and 3 ms for each sync on these disks when they are calm, make **249 ms.**
The processors set no lower rate: the least protocol that keeps the promises takes a computed 10 ms of node CPU, or 60 of the 1,280 cores at 6,000 a second.

## The table

It covers the stage before the machine is lost: the full rate, with churn, liars and a payout. Times are in ms.

| | Limit | 4,000 nodes, before | 4,000, after | **40,000, after** |
|---|---|---|---|---|
| **Until final:** p50; p99 | 249 | 925; 7,399 | 287; 623 | **345; 209,329** |
| The same, without the top shop | 249 | 914; 6,034 | 289; 643 | 310; 9,595 |
| Final a second, of those offered | | 592 of 603 | 602 of 603 | 4,042 of 6,005 |
| **Steps:** p50; p99; the mean of the slowest 1% of payments | | | | |
| Until the payer's thread takes the order | 0 | 1; 68; 8 | 0; 10; 52 | 0; 6,376; 213 |
| Until its intent is decided | 83 | 329; 2,019; 1,218 | 98; 270; 397 | 104; 1,779; 6,356 |
| Until its spends are saved | 83 | 210; 3,093; 6,830 | 93; 182; 187 | 98; 293; 117 |
| Until the recipient has the settle | 83 | 210; 2,499; 5,822 | 93; 195; 200 | 110; 207,718; **211,308** |
| **A node's time,** % | | | | |
| Computing; in the kernel | | 1.0; 0.55 | 0.66; 0.40 | 0.89; 0.42 |
| Waiting for a core | | 17 | 3.0 | 4.1 |
| Sending; committing. Both overlap the rows above | | 0.5; 37 | 0.13; 7.5 | 0.14; 6.7 |
| **The nodes' machines,** % of their cores | | | | |
| User; kernel; stolen | | 34; 38; 4 | 21; 30; 7 | 29; 34; 4 |
| Idle with a disk request open; idle | | 13; 11 | 14; 29 | 11; 22 |
| Busy: the median machine; the 90th percentile; the busiest | | 76; 80; 80 | 56; 69; 79 | 67; 77; 84 |
| **A thread of wallets:** running; waiting for a core, % | | 44; 22 | 34; 15 | 33; 22 |
| **For each payment offered:** messages; node CPU | 160; 10 | 801; 106 | 262; 71 | 340; 87 |
| **The slowest 1%:** to the top shop, which gets 31% of all | | 31% | 27% | **97%** |
| Within 5 s of a join or a departure, as are 17 to 23% of all | | 18% | 77% | 28% |

For the rest of its time a node sleeps until a message comes. The usual payment spends 240 of its 345 ms on the wire.

| The later stages: p50; p99 | 4,000, before | 4,000, after | 40,000, after |
|---|---|---|---|
| After 250 or 499 nodes were destroyed | 1,392; 9,025 | 318; 1,156 | 798; 159,069 |
| Twice the rate | 6,758; 24,926 | 650; 1,607 | Cut short by the backlog |

## Why the last were last

**Before: liars, and then full machines.** For 40 s the p99 was 360 to 430 ms. Then the 40 liars began to be evicted and to return, 160 times in 90 s, and the fleet never recovered.
Questions about members and their answers were 240 messages for each payment, and about four in five were repeats. A commit took about 3 ms at first, and tens of ms after that.
So we took [bans](bans.md) and [far facts](far-facts.md) first. A model then showed that much of a commit's time is [waiting for a core](the-folders-sync.md), and not for the file system as we had guessed.
After the loss, lists of stalled cells were 197 messages for each payment, since every request drew two while lists differed. A host that has heard a group out now asks for none for a second. After that change they were 21, with fewer changes of the roster too.

**After, at a tenth: waiting for others.** Three quarters of the slowest fell within 5 s of a join or a departure, and lost their time at the intent. The payout began in the same seconds, and these figures cannot tell the two apart.
After the loss, the waits of over a minute were in 20 groups with three faults.

**At the full size: more work than one wallet can do.** The shop was sent 1,800 payments a second, and credited 470 to 1,360. It stayed near 1,200 once all other load had ended.
On the busiest wallet VM, presumably its own, one thread was full and two helpers took 140% more, with a quarter of the 3 cores stolen. Release 0.5.0 cleared about 2,500 a second on a VM of 8 cores.
Whether the smaller VM or a later release halved that, this run cannot say. On 100 nodes and [one machine](figures-of-0.7.0.md), a shop at 2,500 a second is quicker than in 0.6.0: a p99 of 0.5 to 0.7 s, against 3.2 to 4.2.

Beside the shop, over 1% of orders waited 6 s for their own thread, so a few more threads of the lab were full. We did not find which. The median wallet VM was 63% busy, and 87% after the loss.
Some payments waited up to 255 s for their intents, and 725 slow ones touched a group with three faults. Those were not traced.

## What grew with the fleet

| For each payment offered, before the loss | 4,000 | 40,000 |
|---|---|---|
| Stamps | 41 | 41 |
| Other messages of membership | 30 | 96 |
| Key agreements | 10 | 18 |

All 1,016 departures cost 41 million adoptions. Of those that running nodes counted for themselves, 413 were evictions and 33 stood aside; there were 400 liars. Juries endorsed some evictions for a short silence before any machine was lost.
In 0.5.0, running nodes left 1,061 times for no known reason. Nothing of that size showed here, in a quarter of the time.

## The checks

| Run | Violations |
|---|---|
| Before | 4 repairs were unfinished at 120 s. 2 wallets' spendable balances were short by 4 and 8%. Cells were still stalled, so frozen coins are the likely cause, but the history was not kept. The lab now notes frozen coins |
| After | 2 repairs were unfinished at 120 s |
| Full size | 1 repair was unfinished at 120 s |

The promise for a repair is 10 minutes, and these runs did not wait that long, so they neither show nor break it. Nor did they audit. Only 12% of the wallets synced in the 10 s that they had, and one could not finish.

## What stands in the way, in order

1. **One wallet's thread.** Give the shop a machine of 8 cores in the next run, and move its sockets, watches and certificates to workers.
2. **Full threads of the lab.** Report each thread's lateness, and give wallets more machines.
3. **The roster's square.** Far facts still draw polls, 41 stamps go with each payment, and a node uses nine times its floor.
4. **The folder's sync,** and the number of turns.
