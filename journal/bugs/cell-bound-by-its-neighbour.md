# A stalled cell froze since the cell beside it could seal

**Found by** an independent tester (a model). The old script `cell-frozen-after-stand-in-is-lost` failed in 3 of 36 runs. [An earlier failure](../earlier-scripts-after-0.6.0.md#the-stalled-cell) had been put down to load. 0.6.0 has the same code.

**How it showed.** A cell stalled, and one of its silent members was evicted. That gave it the same group as the cell beside it, which worked. Its new member was then lost, and it stayed shut when its fifth disk came back.

**Cause.** A node keeps one *patch* for all addresses with one group and one duty, so the two cells became one patch. It [bound itself](../binding-late.md) in a whole patch if any part could seal. The stalled part then owed a view in which it had never worked.

**Fix.** A patch is cut along the cells of the views that it owes, and each piece is judged alone. Messages and rows are unchanged, since a seal already cuts patches so.

**Why not cut where the askers say.** Two liars could then cut a patch into more pieces than a report holds. A node's own views are its own word.

**What is left.** A node that slept through the last working view owes only older ones, and may lack the line between the two cells. It then binds itself in both, which matters only if it is the fifth disk.

**Test.** `a_cell_reopens_although_it_came_to_share_its_group_with_one_that_worked`.

With such a layout picked, real nodes froze in 5 of 5 runs before the fix, and in 1 of 7 after it. In that one the script had missed a narrow cell whose own group had all three lost nodes.
