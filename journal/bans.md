# A proven liar stays out

**Problem.** An evicted liar returned within seconds, was exposed again, and each round cost every node two facts. On 100 nodes 5 liars made 30 of 33
departures. On 4,000 real nodes, jurors endorsed 2,206 departures for equivocation and 697 for all other causes, and the fleet never recovered from them.

| Option | Verdict |
|---|---|
| Retire the seat | Rejected on paper. A disk that goes back unseen signs twice too, and its honest owner would lose a ticket |
| A bit in the left fact | Rejected on paper. `moves` has room, but a juror of 0.6.0 endorses the plain fact, so votes would split until level 2. A fact has no clock either, so each juror would still count the time itself |
| Jurors remember the proof, and refuse the return for 6 hours | Chosen. No fact or message changes, so a mixed fleet agrees on its roster. A return takes 5 of 8, with the seat's own vote, so 4 who remember are enough |
| Jurors pass the proof to new jurors | Rejected on paper. Each would begin a term of its own, and a liar could replay the proof to keep an honest seat out for good |

Six hours is about what a jury's memory lasts: at 3% churn an hour a third of it is new by then. The 800 liars of a fleet of 40,000 can then cause 0.07 facts a second,
beside the 1 of its churn (computed). A fleet of one group bans nobody, or it could not replace a dead member.

**Can load get an honest node accused?** Not by reading. The lab's liar answers `AwaitSettle` with whichever transaction it has at hand, so a repeat exposes it.
An honest node acknowledges only the transaction that its store has marked at that address, after the sync, and a settle's address is a hash of its transaction. The simulator's
check `equivocation` holds every honest node to that under loss, repeats and crashes.

**The simulator.** With the ban the script `waived-draw` failed in 15 of 30 seeds: it deals a second draw twice, and counts on the liar's return for the two to be equal.
A liar that is out also breaks no rule, which would weaken every search. So scripts and 7 seeds in 8 set the term to zero. The eighth was at first every seed that is 3 modulo 8, which weakened a quarter of the sieges and no storm.
It is now a block, the last 64 of each 512, with every kind of seed. CI runs the 300 seeds of 0.6.0 with no ban, and 44 of that block. With the ban in every storm, the simulator's other tests passed.

**Does a ban freeze money?** No. A rehearsal on 4,000 real nodes lost a machine, and cells with 2 lost members and a liar stalled. Four zones of six never reopened, although the liars told the truth at the end.
A ban refuses only the seat's next incarnation. The node runs on, keeps its records while no majority has sealed without it, and reports for every view that it was in.
In virtual time, with 40 nodes, a liar that was silent, refused or answered late stalled such a cell, was banned, and reopened it within a minute of telling the truth. So nothing waits for the 6 hours.

What froze those zones was the second loss, 310 s later. It took a fifth of the machines, and so one of the 5 remaining disks with a chance of 2 in 3. The lab, which no longer counted liars, found 3 destroyed members
in the group of each of the 1,352 spends that it could not read back. In virtual time a third lost disk keeps the cell shut with or without a ban. Both tests are in `crates/node/tests/node/accusing.rs`.
So a liar that keeps lying holds a cell at 5 disks, with no repair, and any further loss there is for good. The lab showed 0% beyond the premise meanwhile, since that figure counts only present groups.

**Left.** A ban is stored only at level 2. A liar that is silent by turns is no proven one, and waits at most 10 minutes.
