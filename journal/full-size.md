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
