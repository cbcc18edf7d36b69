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

**Left.** A ban is stored only at level 2. A liar that is silent by turns is no proven one, and waits at most 10 minutes.
