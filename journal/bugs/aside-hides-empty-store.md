# A node that stood aside did not mention its empty store

**Found by** an independent tester (a model) of upgrades.

**How it showed.** Three nodes of a group, on shared machines, started on unmounted volumes. Once they had stepped out, `status` said that they stood aside and should be kept running. The cell stayed stalled.

**Cause.** Standing aside outranked waiting for the real store, and the advice for that was given only to a node that was joining. A retiring one lacked it too.

**Fix.** A node that waits for its store is not shown as standing aside, and gets that advice in any phase.

**Test.** `old_disks::an_empty_disk_that_a_cell_waits_for_does_not_say_that_it_stands_aside` in `crates/node`.

**Cost.** None.
