# One restart of a survivor froze a stalled cell

**Found by** an independent tester (a model) of groups, on real nodes.

**How it showed.** One member was down, and two more were lost with the next in line. The first was evicted, which drew the dead node in. One survivor was restarted. The first member
came back, so 5 of the 7 ran on their disks, and the cell stayed shut for good.

**Cause.** To spare a write, a node stored with each new view that it was *ready* to report there. After a restart it had to assume that it had. It then owed a view with three dead
members, which nobody could hear, so its voice was lost to the view that mattered.

**Fix.** That state is gone. A node [writes that it is bound](../binding-late.md) when it binds itself. A store of 0.5.0 that says ready still counts as bound, so a cell that is frozen already stays so.

**Tests.** `a_cell_reopens_although_a_survivor_restarted_while_a_dead_node_stood_in`, and the seeded test beside it, in `crates/handover/tests/handover/stalls.rs`. The simulator's `lost-stand-in` has such a restart too.
The tester's script and its control pass.

**Cost.** Half a round trip, and at least one more synced write at each member, for each handover.
