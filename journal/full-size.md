# The full size on real machines

**Problem.** The simulator has no links that fill and no processors that run out, so its 40,000 nodes
([scale.md](scale.md)) could not say whether the real ones hold 6,000 spends a second through the loss of a machine. A run
costs about 350 core-hours, and there was room for two.

## The first run collapsed

Commit `3234f23`: 80 machines of 8 cores with 500 nodes each, 3 million wallets, 80 ms between sites.

| Time | What happened |
|---|---|
| To 240 s | 6,000 spends a second, with p99 about 450 ms. |
| 240 s | A machine was lost. Payments went on. |
| About 290 s | Its 501 evictions spread. A machine's tunnel carried about 47,000 datagrams a second, and 140,000 to 200,000 were offered. |
| After | Almost nothing finished. The links stayed full even with every wallet cut off. |

No audit was possible, and the check of that history was lost with its machine, so the run shows nothing about safety.

It was two faults. A burst of facts cost every node several datagrams for each. And once the links were full, each write
that waited for its parents repeated its check every 4 s, five times to each member, which alone kept them full. Every
earlier overload test had run out of processor and never of link, and a node that is short of processor also sends less.
[congestion.md](congestion.md) has the fixes.

## Wrong guesses

- **That 2,000 nodes on 41 machines were a rehearsal.** They were clean, but a lost machine was 50 facts, and a machine's
  link served 50 nodes. The burst on one link goes with the *square* of the nodes on a machine. A rehearsal must keep the
  density and shrink the number of machines.
- **That the nodes would use the machine.** With 200 nodes on 3 cores at the hold's load, nodes took 0.9 of a core. The
  tunnel took 0.6, and the VM's supervisor and kernel threads another 0.6.
- **That an audit of 400,000 spends says what one of millions does.** The first with 750,000 under load gave no verdict
  ([walking-the-graph.md](walking-the-graph.md#speed)). It would have failed at the very end of the second run.
- **That the simulator's cause was the whole cause.** I blamed parent checks, and their first fix passed its test. With links that
  fill, the simulator showed that wallets' lookups were the largest load, and that the fix alone did not end the collapse.

## Rehearsals

All on 3-core machines with 200 nodes each, at the full size's load for each node, with one machine lost and restored. Losing
one of 15 to 24 machines is a far harder blow than one of 216. Each had 0 violations and a sound audit.

| Commit | Nodes | Datagrams a payment, in the hold | While the evictions spread | p99 over the hold |
|---|---|---|---|---|
| `be7a5c0`: parent checks repeat through a window | 3,600 | 760 | Payments fell to a fifth, and took 35 s to recover | 14 s |
| `4229aaa`: facts in bulletins, clients back off | 3,000 | 748 | They fell to two thirds for 5 s | 4.9 s |
| `bc19c5c`: slow logs are read less often, hearings are spread | 4,800 | 500 | No dip, but this machine came back in mid-eviction | 447 ms |

## The second run

[The figures](earlier-figures.md#the-full-size-of-020) are kept apart. Small machines were chosen because each has its own tunnel, and
because large ones were more often unavailable. **That also made it an easier test than the one that failed:** the lost machine held 185 nodes and
not 501, and each link served as many fewer. The seed and the time for the last checks differed too. A loss of 500 has been shown only in
[the simulator](congestion.md). In the hold a node machine sent about 6,000 datagrams a second and was 61 to 70% busy. At the
evictions that rose to 6,800 and 74%. At 6,300 payments a second the median machine was 92% busy and 33 were over 95%, so the limit of
about 5,600 was processor time, and not the links. The wallets' machines were 80% busy, so their one thread may have been full too. The 4,800-node rehearsal had passed the same load for each node. Its
nodes had an eighth as many peers to exchange keys with, which is my guess at the difference and was not measured.

### 390 balances were short

The checker passed every rule but one. After the load, the lab syncs wallets, 11,000 at once, beside the audit, and in its 45 s it got to 12% of them. It gives each 30 s, and
3 s once any has failed. 6,747 ran out of time, and the report does not say which. A shop's sync merges its small coins, which are *pending* meanwhile, and the lab then closed the wallet
and compared only `spendable`. All 390 were shops, and all were short, by at most 0.5%.

| Evidence that no money was lost | |
|---|---|
| Short by exactly the merges that the history shows half written | 173 |
| Short by exactly those and further merges that I inferred from its smallest coins (98), or by another set of merges (1) | 99 |
| Not matched exactly. A merge that has written nothing leaves no trace, so I had to guess its coins. For 11 shops the shortfall is over my estimate of what one sync can merge | 118 |
| The audit | Balanced |
| `trace calm --seed 9 --rate 300 --seconds 25 \| run - --nodes 25 --rtt-ms 300 --threads 2 --patience-s 3`, which cuts syncs short too | 7 shops short, each by exactly its `pending` |

Histories now record `pending`. The rule and its limits are unchanged, so this run counts as failed on it, and it could not be repeated. The
same thing had happened once before on a starved machine ([lab.md](lab.md#the-last-look-at-a-wallet)), and bounding a sync's merges only made it rarer. There are two real
fixes. A shop could merge as it goes, so that its last sync has nothing to do. Or the lab could look again at a wallet that it interrupted, once its own
crowd of syncs has passed. Neither was taken: [merges now stay spendable](receiving.md#short-balances).

### The 118, reproduced

That history has no `pending`, so those very wallets cannot be examined. Two things needed a cause: shortfalls that no spend in the history shows, and 11 that were
over the 1,024 coins that one sync merges. `crates/wallet/tests/wallet/cut_short.rs` replays the lab's last look on the virtual network, for a shop with 3,600 coins: 20 s online, then syncs for 30 s.
It reads the balance every 40 ms, which is 1,250 places to cut. The same file was run at `bec82f2` and on 0.3.0.

| Meanwhile | 0.2.0: cuts that are short | Worst, in coins | 0.3.0 |
|---|---|---|---|
| Nothing is lost | 423 | 1,744 | None |
| The shop's Accepts are lost | 1,148 | 1,088, with no spend sent | None |
| Its spends are lost | 1,148 | 3,344 | None |
| Its notes are parked, as it cannot settle | 0 | | None |

At every cut the shortfall was exactly `pending`. So both marks come from merges, and parked notes give neither: they have no credit to fall short of.

My first replay left out the 20 s online, and never passed 1,024. I had blamed repeated syncs. But a shop that waits for its turn begins merges by itself, and the sync's come on top.

On real processes the cut is hard to aim. `experiments/short-balances/run.py`, with the 0.2.0 programs, 7 nodes and three shops of 2,600 coins, caught it in 1 shop of 18 in six runs, at 300 ms and 3 s:
176 coins short, none of them in a written merge, and all of them `pending`.

## A miniature of the next run

Before any cluster, `trace target` ran on one machine: 8 sites of 40 nodes, two of wallets, and real wallets. Earlier runs had always given the lost machine back. Destroying it showed three faults of the lab.

| What happened | Change |
|---|---|
| The lab places liars in pairs, so one dead member gave 5 groups a third fault, for good. Nothing there could be read back or audited | The liars work again when the trace ends, and each stage counts the payments that waited there apart |
| A real wallet that met such a group would have counted as a violation | It ends its rounds as stalled |
| A double spend did not burn in 60 s, though its own group was sound. Its parent's group had two liars and a dead member | The burn's clock stops for that too |

After the first two changes all 6,206 payments became final, every balance was exact and the audit was sound.

## A rehearsal of 0.5.0

**The question.** At the full size's density, 500 nodes on 8 cores and 0.15 payments a second for each node, do the settle, the log and the paced evictions stay within a machine's processors and its link, calm and through a lost machine?
One machine cannot say: it has no link that fills, and holds an eighth of the nodes that a lost machine needs. Eight are the fewest that keep a machine to 2 members of a group, with one to lose.

One run, of `6d3ce312` with [the streams](streams-and-one-window.md) as they were just before `6b096b06`. It had 4,000 nodes on 8 VMs of 8 cores, wallets on 8 of 3, an MTU of 1,500, and took 43 core-hours.
Tunnels and the VMs' supervisor used about 1.5 cores of each, and the VMs' speeds vary.

    trace target --seed 8 --rate 600 --wallets 300000 | run - --nodes 4000 --threads 2 --rtt-ms 80 --real-wallets --audit --check-s 90

**Calm, they do. Through a lost machine, they do not.**

| Stage | Final a second | p50, ms | p99 | p99.9 | Messages a payment | Node CPU, ms |
|---|---|---|---|---|---|---|
| 600 a second for 5 minutes, with churn, 40 liars and a payout | 598 | 264 | 371 | **3,777** | 313 | 46.5 |
| 501 nodes are destroyed: 5 minutes more | 572 | 2,906 | **230,000** | 422,000 | 1,947 | 61.2 |
| Then 1,200 a second for a minute | 513 | 32,370 | 171,000 | 178,000 | 2,663 | 70.7 |

Calm, the machines were 71 to 86% busy. A node used 0.7% of a core and 10 fsyncs a second, and nodes and wallets together sent 30 KB a second for each node. The largest node took 110 MiB and 37 MiB of disk.
So the burst had no room even without the loss. Calm's p99.9 was not traced.

### Why the loss overloaded it

The loss took an eighth of the processors, and put 77 groups beyond the premise, since the lab places liars in pairs. In that stage 43,165 payments waited over 5 s that the lab does not ascribe to those groups.

| Cause | Messages a payment: calm | After the loss | State |
|---|---|---|---|
| Each eviction reshapes the list of stalled cells. Every online wallet took that for a reopening, and searched anew | 27 | 468 | Fixed: only a wallet that a listed cell concerns searches. Not run again |
| A request that shows another list draws two copies of the node's, and lists differ for as long as evictions go on | 0 | 651 | Open. It should fall by about half with the first |
| Jurors, rosters and handover, for 924 departures. Another 140 nodes ended outside, presumably aside for their machines, and 38 of the liars were evicted and came back three times or more | 3 | 330 | Open |
| Copying | 65 | 147 | |

On one machine, 400 nodes of which 17% were killed used 40 to 75% more CPU for a payment before any cell was listed, mostly in asking after the dead.

### What the checks found

The run exited 1. No key had two saved spends, and the audit found no fault, but was incomplete.

| Violations | Cause |
|---|---|
| 255 spends could not be read, and the audit missed 3,860. 213 payments never became final | Cells in two places stayed stalled. The history shows that in each, a liar's eviction let a third member of the destroyed machine into a group. Why they did not reopen once those were evicted was not traced |
| 1,973 of 256,138 balances were wrong, and each of the ten that the report shows was short | That is about the share of wallets with a coin in those cells. It was not checked wallet by wallet |
| A seat with no ticket | Evictions drew three liars into one group, and 3 s later a key that bought no ticket had a seat there, placed as their puppet is. That is beyond the premise, which the lab does not notice |
| Copies were missing 10 minutes after one retirement | Not traced. It fell in the overload |
| The real wallets ended at a balance that was not `complete` for 2 minutes | Not traced. That build's lab excused it, since groups were stalled. It now counts |
| A burn was not shown by every member within 60 s | It fell in the overload. A quorum read the key as burnt |

**Before the full size:** place liars at random, as the target does, and not in pairs. Let no eviction bring a third dead member into a group. Give 500 nodes more than 8 cores' worth of room, or cut a node's cost by half.
Among 80 machines a loss is a tenth of this share, and leaves one dead member in a group.

## A second rehearsal: the true skew

**The question.** The first rehearsal scaled the skew down with the fleet. Can one shop take 1,800 payments a second, one payer make 300, and another pay 40,000 rows, when nearly every request goes to
another node, through one machine's link? On one machine, with 100 nodes, requests share datagrams. The smallest fleet that carries that load has about 32 machines.

4,000 nodes on 31 VMs took `trace target --seed 7 --seconds 180 --wallets 300000`, less 97% of the payments that had neither that shop nor that payer: 2,250 a second. It took 54 core-hours.
All 406,402 payments became final. I ended it before the audit and the check of its history, so it says nothing of safety.

| What happened | Cause | Change |
|---|---|---|
| p99 was 445 to 614 ms at first, 3 s in the payout, and about 1 s after it | The shop's one thread seems full: on one machine it takes 0.66 ms a payment, with a flat profile | None |
| 251 nodes were destroyed. 40 s later, when stalled cells would have been listed, the backlog grew to 41,000. Threads with many wallets slowed, and so did the shop, but not a lone payer | By reading: groups that disagreed about the list flipped a host's belief at each answer, and each flip made every wallet read all its coins | A belief holds for 3 s against other groups, and a wallet indexes its coins' places. In a unit test 6,000 changes became at most 6. Neither was timed alone |

### Why the first rehearsal's cells never reopened

A liar's eviction drew a third dead node into a group. The four survivors reported in that view, so they owed it a hearing, and it could never have five voices. A scripted handover has that scene.
A custodian now binds itself in a view only once a majority of its group has shown up, or all the members that a departure drew in.
A tester's scene on real processes reopens with and without the change, so it does not show the cure. A survivor that restarts in such a view still owes it.

| Tried first | What failed |
|---|---|
| Always wait for a majority | A long stall spent its two free views on later groups whose members then left. Views that pass unspoken now count too |
| Also wait for a majority of the base | A wholly new group took a retry longer |
| Wait for newcomers as well | A payment beside a join and two faults took 10.0 to 10.4 round trips, against 9.5 and a bound of 10 |

## The full size of 0.5.0

**The question.** Do 40,000 nodes hold the target's load through the loss of a machine of 500? No smaller fleet has its routes, keys and rosters.

[The figures](earlier-figures.md#the-full-size-of-050) are kept apart. The build was `18a76041` with the changes of `6a0f9391` and `0a16cf14`. It took about 915 core-hours, of which I lost over 170 while the machines stood idle before the start.
That left no time for the audit. I ended it by filling its cache's disk, so that the lab would still report, and that is one of the run's 8 violations.
It was easier than the rehearsals in two ways: liars lay at random, and most machines had 250 nodes. The loss came at 342 s, 22 s late.

| Cost | Measured | Reading |
|---|---|---|
| Keys agreed ahead | 698 for each payment in the first 5 minutes, and 28 in the next | Each node agrees keys with all 40,000 once it has signed 1,000 acknowledgements. That dates from when every spend asked another group. It is the first thing to delete, and probably why the loss was quicker than the calm |
| Changes of the roster | 2,737 departures, where the trace made about 710. Membership sent 340 messages for each payment, over half of all, and 226 were `AskMembers` and their answers | From 85 s on, 100 to 230 members were out at any time. I blamed the full machine with 500. But of the history's 3,007 left facts it had 829, liars 1,117, and other nodes 1,061, which include those that stood aside. Every node pays for each change |
| The payout | The worst 5 s of the calm, with a p99 of 9.5 s, came 35 to 70 s after it began | Not traced |
| The shop | Without it the burst's p99 was 14 s, and not 117 | Its one thread clears about 2,500 a second |

From 20 to 85 s, before those evictions, the p99 of each 5 s was 439 to 503 ms. None of these readings was tested by a second run.
