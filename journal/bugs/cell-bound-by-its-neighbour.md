# A stalled cell froze since the cell beside it could seal

**Found by** an independent tester (a model). The old script `cell-frozen-after-stand-in-is-lost` failed in 3 of 36 runs. [An earlier failure](../earlier-scripts-after-0.6.0.md#the-stalled-cell) had been put down to load. 0.6.0 has the same code.

**How it showed.** A cell stalled, and one of its silent members was evicted. That gave it the same group as the cell beside it, which worked. Its new member was then lost, and it stayed shut when its fifth disk came back.

**Cause.** A node keeps one *patch* for all addresses with one group and one duty, so the two cells became one patch. It [bound itself](../binding-late.md) in a whole patch if any part could seal. The stalled part then owed a view in which it had never worked.

**Fix.** A patch is cut along the cells of the views that it owes, and each piece is judged alone. Messages and rows are unchanged, since a seal already cuts patches so.

**The sleeper.** That fix, in 0.7.0, missed a node that slept through the last working view. It owes only older views, lacks the line between the two cells, and bound itself in both. If it was the fifth disk, the cell froze:
in 91 of 600 random layouts, by the designer's trial. So a patch is now also cut along the cells that the node, or members, say they could seal.

Two liars could use that to cut a patch into more pieces than a report holds. Such cuts therefore stop at 64 patches in a zone, and the node's own and the shortest lists go first. Liars that use them up get the rule of 0.7.0 back.
Nodes of earlier releases keep the bug until they are upgraded.

**Tests.** `a_cell_reopens_although_it_came_to_share_its_group_with_one_that_worked`, `every_cell_reopens_whoever_slept_through_its_last_working_view` and `liars_that_could_seal_in_many_odd_cells_do_not_fill_a_report`.

With such a layout picked, real nodes froze in 5 of 5 runs before the first fix, and in 1 of 7 after it. In that one the script had missed a narrow cell whose own group had all three lost nodes.
