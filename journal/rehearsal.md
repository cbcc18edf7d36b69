# A rehearsal of the full size

## The questions

The full size can be afforded once. One machine cannot lose a machine or a provider, and its one disk hides every other wait. Sixteen machines of 250 nodes are the fewest on which losing one is not a far harder blow than the target's.

1. Do all four stages of the target run to their end, with a finished audit, and how long does each step take?
2. After a machine is lost, and after a provider is: what is the p99, how many cells stall, and for how long?
3. Do `health` and `audit --follow` answer in time on thousands of real nodes?
4. With the nodes on machines of their own, does one shop take 6,000 sales a second for 10 minutes? One machine cannot carry both.

## Method

    thistle-lab trace target --seed S --rate 600 --wallets W --provider-machines 3 --stages-s 10,90,160,60,90,210
    thistle-lab run TRACE --nodes 4000 --site @nodes --wallet-site @wallets --busy-site @busy --threads 2 --rtt-ms 80 --scattered --follow-audit --backlog-limit 100000 --check-s C

Nodes had 16 VMs of 8 cores, wallets 11 of 3, and the leader one of 8, with an MTU of 1,500 and no link-time optimisation. The stores lay on the VMs' plain disks, which sync sooner than those of [the earlier runs](where-the-time-goes.md).
The *first* run was `68d26e9d`, with seed 81 and 300,000 wallets. The *last* was `a3b9954b`, with seed 82 and 150,000. One between them ended in [a panic of the top shop](bugs/merging-pace-panics.md), and left no report.
They took 160 core-hours together. [The reports](../experiments/full-size) have every figure. Each is one run on other VMs, so they do not tell one change from another.

## What they showed

All payments count, and one that never ended is the slowest. The roofline is 249 ms.

| Stage | First: p50; p99, ms | Last | Last: cells stalled | Last: a node's share of a core; the median machine |
|---|---|---|---|---|
| 600 a second, with churn, liars and a payout | 261; 358 | 271; 380 | None | 1.05%; 47% |
| One machine of 16 is lost | 269; 689 | 287; 839 | 0.64% | 1.5%; 64% |
| 1,200 a second | 370; 1,420 | 492; 1,841 | 0.97% | 2.1%; 88% |
| 600 again | 280; 986 | 303; 1,136 | 0.73% | 1.7%; 70% |
| Three more machines are lost, which were one provider's | 604; 13,790 | 503; 5,333 | 0.97% | 1.7%; 71% |

1. **The stages run to their end, and the audit ends within 90 s of the load.** It found no fault, but was incomplete in the cells that froze, so no run has the sound audit that the target asks for.
   Founding took 35 to 135 s, the prologue 143 to 203 s, and the check of the history about 2 minutes.
2. **The goals for losses are missed.** A sixteenth is five times the target's blow, and it put a liar beside two lost members in 0.8% of the cells. Most of those stalled, and the provider then took third disks.
   In the last run 602 payments of 404,298 never ended. Others that the lab counts as within the premise waited up to 482 s, which we have not traced.
   The first run broke four rules: two late burns, a repair, and the incomplete audit. The last broke none, but the lab had [come to excuse more](testing-the-log-and-the-lab-after-0.6.0.md) beside frozen cells.
   Eight running nodes were evicted in the first, and one in the last. Its slowest burn took 36 s, its slowest repair 300 s, and its largest node 68 MiB.
3. **`health` took 1 to 3 s on a well network.** It took 16 s until the stalled cells were listed, and then about 5. A round of the audit took 0.5 s when calm, and up to 20 s beside the provider's loss, where the first run had 38.
4. **Not answered.** The shop and its payers need more cores than one VM has. On one machine [the long run failed](bugs/long-rush-at-a-served-shop.md).

**Every stage before the provider's got slower in the last run,** and its machines were busier. It made 820,000 spends for the same load where the first made 755,000, with a smaller prologue, most likely since wallets now merge as they go. We did not separate that from the VMs' speeds.
The burst's machines were over the 70% above which a run measures the lab.
