# Backups written back in place after a crash paid the supply twice

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** Seven running nodes were backed up with `cp -a`, the whole supply was paid, the nodes were killed, and the backups were copied over their stores.
No node said `is_on_copy`, and the supply was paid again.

**Cause.** A store was marked only at a start and at a clean stop. A write in place keeps a file's birth time, so a backup of the same run had the right mark.
The manual called this a limit, on a proof that assumes that the node sees the same disk in both runs. It need not: a backup cannot take a later *name* away without making a new file.

**Fix.** After each sync, and before anything is promised on it, the store renames `synced.N` to that sync's number. The file holds its own identity.
Two such files, one ahead of the journal, one with another identity, or none in a store that has had one, void the mark at the next start. [The design](../copied-stores.md#progress-in-a-name) has the options that lost.

**The same mistake elsewhere.** `thistle node moved` let a copy void its original if that had not been *marked* since. An original that had synced and then crashed passed. Their progress is now compared too.

**Tests.** `a_backup_that_is_written_back_in_place_after_a_crash_is_a_copy`, and `crates/store/tests/restores.rs`.

**Cost.** One rename for each sync, with no further fsync. [Measured with the other fixes](../cost-of-the-fixes-after-0.5.0.md).
