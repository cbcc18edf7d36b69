# Plain turnover left a large machine crowding its groups

**Found by** an independent tester (a model), on real nodes, in 7 of 9 runs.

**How it showed.** A machine grew node by node, and was well spread. Small nodes then retired, three seeds among them. A retirement brought 3 of its nodes into a group, and none stood aside. Its loss then stalled up to 14 cells.

**Cause.** A large machine counted as spread only while 5 of its seeds were members elsewhere. A node renews its file only below 5 live seeds anywhere, and often picks 2 of its own machine. So 4 were left, and nodes that had come late remembered nothing else.

**Fix.** [The machine's board](../the-board.md) keeps it spread, whatever becomes of its seeds.

The tester suggested renewing below 5 seeds elsewhere, and choosing only those. That is not built. Seeds count here because a stranger cannot buy them. A fleet of one machine would then choose the strangers beside it, and stand aside for them.
And a machine that is spread no longer needs its seeds.

**Test.** `a_large_machine_stays_spread_while_its_seeds_retire_and_it_restarts`, in `crates/node/tests/rushes.rs`.
