# A retirement could freeze a stalled cell for good

**Found by** reading the manual, which said that a leaver with no farewell counts as a faulty member. A test then showed the harm.

**How it showed.** A group had lost `f` disks, and one more member was down. A node joined it, and later retired. When the member came back, the cell stayed shut for good.

**Cause.** The leaver had never sealed there, so it held nothing, and it waited only two minutes for a release. The survivors owed the view that it had been in, which was then a voice short.

**Fix.** A leaver stays until every cell that it follows has released it. `status` lists the others.

At first it stayed only for cells that it knew to owe a view with it. But a view can be owed by a sleeping member alone: an eviction draws the leaver into a group, the sleeper reports in that view,
and all others hear of the eviction and the return at once. No answer that the leaver can get tells this from a stall that does not need it, so the two minutes are gone.

A farewell without a release would not do. It counts in every later view, so two successors could each hear the old view through it, and neither would learn of the other.

**Tests.** `a_leaver_stays_for_a_stalled_cell_that_owes_a_view_with_it` and `a_leaver_stays_for_a_stalled_cell_although_only_a_sleeper_owes_a_view_with_it`, in `crates/handover`.

**Cost.** No node within 4 bits of a stalled cell, or in a fleet of up to 56, can finish retiring until that reopens. Beside a dead cell its operator must stop it, and keep its directory.

| Considered | Why not |
|---|---|
| Stay only while too few of the present group answer | Evictions fill that group with nodes that answer, and know nothing of the sleeper's view. |
| Stay only where it is among the nearest dozen | A laggard's view can reach further, as the search has shown. |
| A farewell without a release, which counts only if the leaver's last view is heard from live nodes | It looks safe on paper. But it is a second kind of voice in the closure rule, and fails once three of that view have gone. |

**Checked** by an independent reviewer (a model), by reading. A leaver now only stays longer, so no farewell counts that did not before. The fix claims no limit, and its cost beside a dead cell is not proved to be unavoidable.

A second try at a proof failed: a leaver could hand its voice to live nodes, as in the last row. So that cost is an open bug, and `a_leaver_beside_a_dead_cell_that_never_had_it_goes` is expected to fail.

**An attempt that was built.** After 10 s the farewell also covered unreleased cells in which the leaver held nothing and owed only its base. The leaver beside the dead cell then went, and the sleeper's cell still reopened.
But `a_leaver_parts_from_a_cell_only_when_its_members_hold_the_left_fact` failed, and rightly, as follows.

**No word that it leaves behind can replace it.** Let the last working view have the leaver, liars `x` and `y`, and `a`, `b`, `c` and `d`. One successor hears `a`, `b`, `x`, `y` and the word, and another `c`, `d`, `x`, `y` and the word.
If words count, both seal, and no honest node tells either of the other. If they do not, a cell in which `x` and `y` are honest and `c` and `d` lost stays shut, though the leaver could have opened it. The first successor sees the same in both cases.
Nor can the leaver know that it was never in such a view: of the older group it hears only 4, and two liars among those could have sealed one with the 3 that are silent.

So only live nodes could take its place, by acting as that member for as long as the stall lasts, with a handover of their own. That was not built.
A cell is dead only after 3 of its 7 are lost, which is beyond the premise. Within it every stall ends, and the leaver then goes by itself.
