# Waking less

**Problem.** At the real load for each node, a payment took 54 ms of node CPU in 0.4.0, and more with [the settle and the log](cost-of-the-settle.md).
The profile was as flat as [before](a-turn.md): a function that compares two lengths took a microsecond a turn. A turn pays for each page that it touches,
and it touched some forty parts twice, for work and for a deadline. Two fifths of the datagrams that woke a node were stamps and pages, for which nobody waits.

## Against 0.4.0

**Every goal was missed.** `experiments/turns/measure.py` ran both alternately, three times each, on a 32-core VM that ran nothing else (AMD EPYC). No run had a violation.
The figures include [the log's two heads](two-heads.md), which took a payment from about 85 fsyncs to 61.

| Load | Goal | 0.4.0 | `d0623ce6`; busy: `88050cbc` |
|---|---|---|---|
| Sparse, 1,000 nodes, 20 s, round trips of 40 to 120 ms: node CPU for a payment, ms | Half | 53.5, 57.0, 53.7 | 40.2, 43.9, 39.4: **0.75** |
| Messages | 240 | 415–416 | 302–308 |
| fsyncs | | 37 | 61–62 |
| Turns. Those that only the lab's delay causes are no longer counted | | 580–583 | 189–193 |
| Final, ms: p50; p99; slowest | | 324–326; 369–374; 393–413 | 278; 337–339; 556–568 |
| The largest node, MiB | | 16.3–16.5 | 18.7–19.0 |
| Idle, 200 nodes: ms of CPU a second | A third | 0.46, 0.48, 0.53 | 0.31, 0.37, 0.34: **0.71** |
| Busy, 6,000 a second for 12 s on 100 nodes, thin LTO: node CPU, ms | 2.5 | 4.05, 4.00, 3.91 | 4.19, 4.07, 4.08 |
| Wallet CPU, ms | | 1.5 | 2.0 |
| Final, s: p50; p99 | p99 0.25 | 0.8–0.9; 4.6–5.8 | 1.7–2.0; 5.8–6.2 |
| The largest node, MiB | | 44–45 | 60–64 |

The busy load needs 36 cores at that cost, so its waits are a backlog's. It is worse than 0.4.0's. FastPay was not run beside it.

## Each change by itself

Two fleets ran side by side on 7 cores of a machine whose load was 50 to 140, with fat LTO. Sparse is 106 nodes at 8 payments a second, and busy is 8 nodes at 200 to 250.
Each figure is one pair of runs. Two builds that were all but equal differed by 1%, but each run draws another fleet, so take 5% as noise.

| Change | Node CPU, % | Kept |
|---|---|---|
| Only the parts that have work run | Sparse −9 | Yes |
| Stamps and fed pages wake nobody | Sparse −13, and 222 → 158 turns | Yes |
| No fair queues while a turn takes everything; an `Accept` reads its slot once; exact buffers; a node's own roots are not verified; a delayed datagram is no turn | Not measured alone. With both rows above: Sparse −22, busy −4, idle −29. So in Sparse it is within the noise, and its last part helps only the lab | Yes |
| The points of keys are remembered in batches | Busy −3, −6 | Yes |
| Pages never go with a stamp (`experiments/turns/pages-alone.patch`), and a stranger's turn leaves the second socket alone | Together: Sparse −6, −1; with no delay −4 | No. With the first, a standby's seal missed its test's limit, for a reason that was not traced. The second would date stamps late |
| The 435 sampled functions side by side, by a linker script without hashes | Sparse −3, −2 | No: the list goes stale unseen |

**One queue of deadlines** became two kept minima, one in membership and one for the handover and the copying. The other parts answer from a field or two. A heap would be one more cold page, for nine entries.
A kept deadline can go stale, so debug builds run the sleeping parts too, and require that they send nothing and have no earlier deadline.

**The second socket [had lost](upkeep.md#losers) twice.** Now pages use it too, and both count from the kernel's time of arrival, so the 2 s of a silence and the 6.5 s of a missed write stand.
A juror reads it before it answers a restart. The simulator delivers these messages at once, so their wait is tested only on real sockets. With the lab's delay each datagram wakes a node twice, so a real network will gain less than 13%.

We first took it for a loser again, because the build that we set beside it had it already. A function's name in an idle profile gave that away.

## The roofline

For one payment in Sparse, by our counts of messages, and costs that were measured earlier on a Xeon VM.

| | Count | µs each | ms |
|---|---|---|---|
| Wake-ups: requests and timers | 137 | 22.5 | 3.1 |
| Sends | 182 | 13.7 | 2.5 |
| fsyncs | 61 | 78 | 4.8 |
| Signatures made; checked singly; certificates | 14; 53; 14 | 40; 65; 188 | 6.6 |
| **The floor** | | | **17** |

The lab's delay adds about 2 ms of wake-ups. So nodes are still at twice their floor. Half of the samples are in the kernel, a tenth in the curve, and no file of ours has over 2.5%.
**The wallets' logs make 41 of the 92 requests and two thirds of the fsyncs,** so the next gain is in their number.

A busy node, before the points were remembered: the curve 25%, the kernel 22, reads of the store 11, allocation 10, and the store's threads 9. Batches across requests and remembered roots were there already.

| On paper | Why not |
|---|---|
| Keyed hashes for vouches | They spare under a quarter of the checks, so at most 6% of a busy node. A parent's certificate cannot use them, since its reader is not known when it is signed. Each vouch would grow by 7 hashes, and keep its signature for the client |
| Feeding a quiet log every 15 s | About 25 messages fewer, but a missed write is promised to be found in 6.5 s |
| Renewing a watch only every 30 s | About 15 fewer, but a note is then up to 30 s late after restarts |
| Fewer stamps, which are 58 messages | Each schedule that we found widens the window for rollbacks |
