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
