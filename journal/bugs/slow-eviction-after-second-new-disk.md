# A lone loss took the grace period after two new disks

**Found by** the lab's `shops-disks` run, and traced by an independent tester (a model) of the stated limits.

**How it showed.** A node whose disk had been replaced twice was lost, and its groups were a member short for 49 s in place of 5.

**Cause.** Jurors spared a node the quick eviction after any two returns or moves, although that rule is meant for one that keeps stalling.

**Fix.** They count the departures that the node did not ask for, and spare it after two of those. The back-off still counts every return and move.

**Test.** `returning::a_node_that_had_two_new_disks_is_evicted_as_quickly_as_any` in `crates/membership`.

**Cost.** None. A replacement that takes so long that the node is evicted still counts as a stall.
