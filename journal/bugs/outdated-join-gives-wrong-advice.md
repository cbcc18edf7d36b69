# A join of an earlier level gives wrong advice

**Fixed in 0.7.0,** for the levels after 2. Release 0.6.0 keeps it.

**Found by** an independent tester (a model) of level 2.

**How it showed.** `node join` of 0.6.0 paid its ticket in a network at level 2. After a minute it said to check the address and the network file, or to remove the node's store. The join of 0.7.0 then finished it for free.

**Cause.** A join runs a node to present its ticket, and jurors seat no node below their level. That node knew why, but the join did not ask it.

**Fix.** The join stops as soon as its node has learnt of the level, and says to upgrade. It has paid by then, and the ticket stays good.

**Test.** `a_join_says_to_upgrade` in `crates/thistle/tests/commands/later_level.rs` failed before.
