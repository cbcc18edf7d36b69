# A cell that had lost five members was never listed

**Found by** an independent tester (a model) of groups.

**How it showed.** 90 s after 5 members of a group had stopped, payments were still reported paid into its cell.

**Cause.** Only the word of 3 members could list a cell, and 2 were left.

**Fix.** A member that leaves 8 questions unanswered counts like one that says it is stalled. With no member left, the first to ask is a neighbour that has missed 3 of them for 30 s. Everyone who hears the rumour
asks for itself, so liars still list nothing. A node that works in no cell counts no silence, since it may be the one that is cut off.

**Test.** `a_cell_is_listed_however_many_members_it_has_lost_and_dropped_when_they_return`, in `crates/node/tests/node/lasting_holes.rs`, with 4 to 7 down.

**Cost.** Each node asks a silent member 8 times at first, and once at each later check. Each hop of such a rumour takes 2 s, and 32 s at 40,000 nodes. A node that can reach its own groups but not 3 members of
another lists that cell for as long. Clients need 3 such nodes in one group.
