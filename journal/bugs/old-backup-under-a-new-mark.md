# A backup from before the upgrade passes under the new mark

**Found by** a fixer (a model), in repeating [a tester's case](restore-in-place-over-a-running-node.md).

**How it shows.** A backup of 0.5.0 is written in place over an upgraded store. The tool deletes the later files, but leaves `origin` as it is. The node does not count as a copy, even if it ran meanwhile and exited saying so, and coins can pay twice.
`rsync` did that unasked if the two marks had the same second, [which is fixed](backup-from-the-upgrade-passes.md). It still takes no more than a backup that leaves `origin` out.
A tester (a model) also saw the tool skip between two marks that 0.5.0 made in one second, before a crash.

**Cause.** `synced.N` is deleted, and the old journal lacks the row that says there was one. The store then looks like one that 0.5.0 stopped cleanly, and that has had a `chown`.

**At first no fix was built for the rest.** These were weighed by reading.

| Idea | Why not |
|---|---|
| A running node voids its mark when it finds its files replaced | It does nothing for a stopped one. |
| A mark with the last slash, and no `synced.N`, makes a copy | That file is first made with a sync, so a mark can come before it. A crash in between would raise a false alarm, unless the order changes too. |
| Doubt a head that is older than the mark, but was changed after it | `chown` after a clean stop would raise a false alarm. |

**Fix.** [A store that 0.5.0 ran last is a copy](../old-disks.md), whatever its times. So is a marked store that lacks `synced.N`. It costs whoever skips 0.6.0 a new incarnation.

**Test.** `and_one_from_before_the_upgrade_that_deletes_all_later_files_but_leaves_the_mark`, in `crates/store/tests/restores.rs`, fails without it.
