# A prefix whose nodes are all lost is never listed (open)

**Found by** reading, with the fix of [five-down-never-listed](five-down-never-listed.md), and shown on the virtual network.

**Cause.** A node is watched by its 7 nearest. If 8 or more nodes are all that lie under a prefix, they watch only each other. When all are lost at once, nobody notices, so nobody asks.
Positions are drawn at random, so a fault that does not aim at them must take a large part of the fleet to do this.

**Not built.** Each node could ping one random member every 15 s, and ask a silent one's group half a minute later. That would be the first message that a healthy network sends for the list.

**Test.** `a_cell_is_listed_although_all_that_watched_its_members_are_lost_with_them`, in `crates/node/tests/node/lasting_holes.rs`, is marked as expected to fail.
