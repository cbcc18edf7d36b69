# A retirement could freeze a stalled cell for good

**Found by** reading the manual, which said that a leaver with no farewell counts as a faulty member. A test then showed the harm.

**How it showed.** A group had lost `f` disks, and one more member was down. A node joined it, and later retired. When the member came back, the cell stayed shut for good.

**Cause.** The leaver had never sealed there, so it held nothing, and it waited only two minutes for a release. The survivors owed the view that it had been in, which was then a voice short.

**Fix.** A leaver stays for as long as a cell that has not released it owes a view that names it. `status` lists that cell.

A farewell without a release would not do. It counts in every later view, so two successors could each hear the old view through it, and neither would learn of the other.

**Test.** `a_leaver_stays_for_a_stalled_cell_that_owes_a_view_with_it` in `crates/handover`.

**Cost.** Such a node cannot finish retiring while the cell is stalled, as its other members could not before.

**What remains.** A view that only an unreachable node owes is unknown to the leaver. It matters only if no later view has been sealed there, and the leaver hears none of its members for two minutes.
