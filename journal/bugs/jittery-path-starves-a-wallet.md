# A bound on a clogged client's requests starved wallets on uneven paths

It came with [an attempt at backlogs after a long outage](fleet-never-clears-after-long-outage.md), and was never released.

**Found by** an independent tester (a model) of that change, on real processes.

**How it showed.** A served wallet paid twice a second, and its round trip grew to between 0.7 and 1.3 s, with no loss and no full link. The median payment took over 90 s, against 5.5 s before, and the backlog kept growing.
On a short path, 500 orders just after a clog of 10 s took 31 s in the median, against 6.5 s.

**Cause,** by reading. Such a path [counts as clogged for good](jitter-counts-as-a-clog.md), and a clog now left room for only 4 requests.

**Fix.** The change was undone. It had mended only a part of a bug that needs a whole fleet on narrow links, while any one wallet's link can clog. The two tests of that bug are expected to fail again.

**Test.** None of its own. The false clog has one.
