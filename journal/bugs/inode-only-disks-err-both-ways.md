# Where files have only an inode, the test for copies errs both ways

**Found by** the author of [the test](../old-disks.md#what-names-a-file), and run by an independent tester (a model).

**How it shows.** On mergerfs, bindfs and fuse-overlayfs a new `synced.N` can get the old one's inode. Only its time of change then shows a restore.

| Case | State |
|---|---|
| A backup that 0.6.0 left holds no time, and `rsync -a --inplace --delete-before` passed on 2 of 3 | Fixed. The time of the last write to the head, the journals or the mark stands in. |
| The same, by a tool that restores no times | Passes. All the files then look as if a sync had just written them. |
| A backup is put back within 2 s of its last sync | Passes. The rename must follow the write, and some clocks count only seconds. |
| `chown` on a stopped node | A false alarm. It sets the same time as a restore, and leaves the same inode and bytes. |
| Going back to 0.6.0 after a new mount | A false alarm, by [that release's own bug](remount-makes-honest-stores-copies.md). |

**Why no test can tell.** In the second and fourth cases an honest store and a restored one answer every question alike.

| Option | Why not |
|---|---|
| Keep the owner in the file, and forgive a change of time if that differs | A restore by another user would pass. |
| Go by the handle | Each mount deals new ones. |
| Leave the handle out, for 0.6.0's sake | That release would then pass restores that it now notices. |

**Fix.** A node serves from no such file system, and `node moving` vouches for no store there. That deleted the test by times, with both its errors. Only a devnet, whose money is for play, runs on any.

**Test.** `a_store_on_a_file_system_that_would_hide_a_restore_neither_serves_nor_vouches_for_a_move`, on ramfs. The four unit tests of the deleted mechanism went with it.

**Cost.** A node on such a disk stops at the upgrade. Once it is moved it counts as a copy, and gets its records from its neighbours.
