# Where files have only an inode, the test for copies errs both ways

**Open.** No new node is made on such a file system, and `status` tells the operator to move.

**Found by** the author of [the test](../old-disks.md#what-names-a-file), and run by an independent tester (a model).

**How it shows.** On mergerfs, bindfs and fuse-overlayfs a new `synced.N` can get the old one's inode. Only its time of change then shows a restore.

| Case | State |
|---|---|
| A backup that 0.6.0 left holds no time, and `rsync -a --inplace --delete-before` passed on 2 of 3 | Fixed. The time of the last write to the head, the journals or the mark stands in. |
| The same, by a tool that restores no times | Passes. All the files then look as if a sync had just written them. |
| A backup is put back within 2 s of its last sync | Passes. The rename must follow the write, and some clocks count only seconds. |
| `chown` on a stopped node | A false alarm. It sets the same time as a restore, and leaves the same inode and bytes. |
| Going back to 0.6.0 after a new mount | A false alarm, by [that release's own bug](remount-makes-honest-stores-copies.md). |

**Why no fix.** In the second and fourth cases an honest store and a restored one answer every question alike.

| Option | Why not |
|---|---|
| Keep the owner in the file, and forgive a change of time if that differs | A restore by another user would pass. |
| Go by the handle | Each mount deals new ones. |
| Leave the handle out, for 0.6.0's sake | That release would then pass restores that it now notices. |

**Tests.** In `crates/store/src/disk/trace.rs`, `one_that_0_6_0_left_shows_by_the_old_times_of_the_other_files` has the fix.
`also_if_a_tool_writes_those_with_no_times` and `a_chore_does_not_pass_for_a_restore` are expected to fail. The case of 2 s has no test, as that would depend on the machine's speed.
