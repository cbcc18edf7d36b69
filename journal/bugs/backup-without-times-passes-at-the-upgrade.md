# A backup that is written back with no times passes at the upgrade

**Found by** an independent tester (a model) of the fixes to nodes and stores, by reading. A fixer (a model) reproduced it.

**How it shows.** Seven running nodes of 0.5.0 are backed up, pay 1,000 tokens, and are killed. The backups are written over the stores with `rsync -rc --inplace`, and 0.6.0 is started. No node notices, and the same tokens are paid again.
With fewer restored, [a neighbour's stamp](../../docs/membership.md#starting) exposes them once it answers. After a clean stop, or under 0.6.0, the files show it.

**Cause.** That tool skips the mark, whose bytes are the same, and gives the head a fresh time. [The test of times](backup-of-0.5.0-restored-in-place-pays-twice.md) needs one of the two.

**Why no test of the files can do.** Release 0.5.0 makes a sync by writing in place to a journal, and then to the head. So compare two runs.

1. A node makes sync `n` at time `t`, and crashes.
2. It makes sync `n` earlier, is backed up, makes some more, and crashes. At time `t` a tool writes the journal back, and then the head.

If no journal filled in between, the same two files got the same bytes at the same time, and nothing else in the folder changed. Names, inodes and all times agree. A node must treat both runs alike.

| Attempt | Outcome |
|---|---|
| Doubt every store that 0.5.0 did not stop cleanly | Built, as one condition less, and run on real nodes. The second payment fails. But with nothing restored, seven nodes that were killed and upgraded were all still out after 80 s, waiting for `node moved`. |
| Doubt a journal that is younger than its head, since rsync writes by name | Measured only. That held for 8 of 14 restored stores, and for none of 28 crashed ones. The rest were written within one tick of the kernel's clock, and other tools keep other orders. |

The first attempt was taken back. It stops a network that has only crashed, which is promised to return, and which `upgrade-VERSION` in the checks requires. The run that it would catch has at least three faulty members in a group.
Nor would it close the hole: one start and stop of 0.5.0 removes the doubt.

**Fix.** [A store that 0.5.0 ran last is a copy](../old-disks.md), whatever its times. It costs whoever skips 0.6.0 a new incarnation.

**Test.** `so_does_one_of_which_only_the_changed_files_were_written_back_with_no_times`, in `crates/store/tests/restores.rs`, fails without it.
