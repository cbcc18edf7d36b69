# A prefix whose nodes were all lost was never listed

**Found by** a developer (a model), by reading, with the fix of [five-down-never-listed](five-down-never-listed.md), and shown on the virtual network.

**How it showed.** With all 15 nodes of one quarter stopped, no node listed any of its cells, so payments would have gone into them for good.

**Cause.** A node is watched by its 7 nearest. If 8 or more nodes are all that lie under a prefix, they watch only each other. When all are lost at once, nobody notices, so nobody asks.

**Fix.** Each node pings one random member every 15 s, and then a silent one's group. If 3 of that stay silent, they count like missed neighbours, so the node asks the group half a minute later.

**Test.** `a_cell_is_listed_although_all_that_watched_its_members_are_lost_with_them`, in `crates/node/tests/node/lasting_holes.rs`, with a quarter and with half of the space lost.

**Cost.** A ping and its answer every 15 s for each node, in fleets of over 12.

**An attempt that failed.** At first a node followed one group at a time, and sampled nothing meanwhile. With 14 of 24 nodes lost, all were soon busy with the same few groups, and the last cell took 99 s.
