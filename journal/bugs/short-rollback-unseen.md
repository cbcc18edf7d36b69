# Three short rollbacks lose a saved spend (fixed for restored files; a limit for snapshots)

**Found by** an independent tester (a model) of the stated limits.

**How it showed.** Two members missed a write. All seven crashed, three of the five that had acknowledged it came back from snapshots taken 10 ms before, and the other two stayed down. The key read as unspent, and a rival was saved.

**Cause.** No running node holds any trace of the write.

**Fix.** A node now sees that its files are [copies](../copied-stores.md), and then acts as on an empty disk.

**Why nothing can fix it for a snapshot of the whole disk.** Take a network of seven, `a` to `g`, and two runs. In both, `a` and `b` are down for a while, and then come back as `f` and `g` go down.

1. In the first, a spend is written meanwhile. It must be saved, since only two members are down. Then `c`, `d` and `e` go back to their disks from before it.
2. In the second, nothing is written and nothing is rolled back.

Afterwards `a` to `e` have the same disks in both runs, whatever the protocol, since all that it wrote went to `c` to `g`. In the second run they must save a spend of that key, as only two members are down.
So they do in the first. Having jurors store a stamp before each acknowledgement, for one more round trip and fsync, changes nothing: the only jurors that could are `c` to `g`.
The length of the rollback plays no part either. Only storage that cannot go back, such as a hardware counter, would tell the runs apart.

[Saving a first stamp at once](first-stamp-saved-late.md) closed the case of stores that never ran, since `a` and `b` had seen those members run. It cannot help here, where they are down before the write.
Saving every stamp at once would expose only disks from the 5 s before `a` and `b` went down, at an fsync for each stamp. That was not built.

The run has five faulty members of seven. With two rollbacks the promises hold. When `f` or `g` returns with a later stamp, it [exposes the three](late-juror-never-asked.md).

**Checked** by a model that did not write the proof. It holds wherever the node sees the same in both runs, which restored files do not give it. That leaves snapshots of a disk or a machine,
backups made before 0.5.0, a backup of a running node that is written back in place after that run has crashed, and files that get their old inodes on a file system with no birth times.

An independent reviewer (a model) checked it again, and it holds. Witnesses outside the group cannot help, since a network of seven has none, and a client's certificate can only burn the key afterwards.
The proof does not cover files that are written back in place. A node now marks its store again as it stops, which leaves only a run that has crashed. Marking it every minute would narrow that too, and was not built.

**Tests.** In `crates/node`, `copied_stores::three_backups_that_lack_only_the_last_write_save_no_rival`. `old_disks::three_snapshots_of_whole_disks_cannot_be_told_from_a_write_that_was_never_sent` pins the limit.
