# Testing bans and far facts

An independent tester (a model) tried to break [bans](bans.md) and [far polls](far-facts.md), and read four savings in the node and its store.

## Found

| Fault | Remedy |
|---|---|
| A ban outlived the seat's return. A seat that a fleet of 7 had taken back was a member that reported a ban, and its next return was refused for the rest of the 6 hours | A ban names its incarnation |
| If the polled group was silent, a request that needed the far fact waited out that silence: 11.2 s in the script | The first needed try goes to the jury at once, and ends within 0.5 s |
| The manual said that 3 jurors keep a ban up. It takes 4, since the seat still votes in its former jury | The manual says so |
| By reading: a liar that ends its incarnation before the proof arrives is not banned | It is a stated limit. Taking older proofs would let liars replay them |

## Held

- An old proof, replayed to every node each half hour and to a juror that had slept through the term, banned nobody again.
- With 0 to 7 jurors that keep no ban, as those of 0.6.0 keep none, all nodes agreed on the roster.
- Fleets of 9 to 12 with a banned seat replaced two dead members. A stalled cell reopened when its fifth member returned banned.
- A member that acknowledged a spend alone, dropped the cell, restarted and regained the cell acknowledged no rival.
- A far fact was adopted within 3 s with 2 of the polled group silent, and within 20 s with all 7.
- A store that had a backup put in its place in three ways reported no further sync, and then opened as a copy or as damaged.
- Before these fixes, four runs on real processes (30 payments a second for 60 s, seed 7711) had no violation, and all 1,895 payments of each were final:
  `churn` on 24 nodes with half on 0.6.0, `liars` on 9 and on 12, and `disks` on 12.

By reading alone: a polled group's word still takes 3 of its members. A settle goes ahead only within its sender's share, so a flood of them starves no other sender.
Every clearance passes the check of both signatures, and only one function adds a spend in doubt.

The simulator's scripts, and 7 seeds in 8, are as before. The seeds with bans are all odd, so a quarter of the sieges have weaker liars, and no other kind of storm has a ban.

## Not tried

Far polls on real processes, which take over 256 nodes. Clocks that run at wrong rates, and a ban across many changes of jury. A flood of settles.
