# A backup from before the upgrade passes under the new mark (open)

**Found by** a fixer (a model), in repeating [a tester's case](restore-in-place-over-a-running-node.md).

**How it shows.** Seven nodes of 0.5.0 are stopped, backed up and started on 0.6.0, all within one second. They pay. The backups are put back with `rsync -a --inplace --delete`, no node counts as a copy after its restart, and coins pay twice.
That happened in the 3 of 4 runs in which the two marks had the same second. A backup that leaves `origin` out needs no such haste.

**Cause.** The tool skips a file of the same size and second, so the new mark stays. It deletes `synced.N`, and the old journal lacks the row that says there was one. The store then looks like one that 0.5.0 stopped cleanly, and that has had a `chown`.

**No fix was built.** These were weighed by reading.

| Idea | Why not |
|---|---|
| A running node voids its mark when it finds its files replaced | It does nothing for a stopped one. |
| The mark says that its maker keeps a `synced.N` | It should work, and changes a format that 0.5.0 must still read. |

**Test.** `and_one_from_before_the_upgrade_that_deletes_all_later_files_but_leaves_the_mark`, in `crates/store/tests/restores.rs`, is expected to fail.
