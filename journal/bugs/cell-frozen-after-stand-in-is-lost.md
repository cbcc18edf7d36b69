# A stalled cell froze when a stand-in was lost

**Found by** an independent tester (a model) of groups, on real nodes.

**How it showed.** One member was down and two were lost. All three were evicted. Later the first one's stand-in, which had never served the cell, was lost too. The first member came back, and the cell stayed shut for good.

**Cause.** Survivors bound themselves in the first two views of a stall as soon as 5 members had shown up, although nobody could seal there. They owed those views from then on, and one of them had now lost three disks.

**Fix.** [Nobody binds itself](../binding-late.md) until the view could seal and its group is present.

**Tests.** `a_cell_reopens_although_a_stand_in_was_lost`, five more scenes of the kind, and a seeded test, in `crates/handover/tests/handover/stalls.rs`. All fail without the fix: the seeded one froze in 7 of its 35 stalls.
The simulator's `lost-stand-in` plays it on whole nodes, and catches the mutant `present-view-owed`. The tester's script and its control pass.

**Cost.** Half a round trip, and at least one more synced write at each member, for each handover.
