# A second restore passed, and coins paid twice

**Found by** an independent tester (a model) of stores and the operator's tools.

**How it showed.** Seven busy nodes were backed up twice, paid, and crashed. The older backups were restored, and noticed. The newer ones were then written over them, passed, and the same coins paid again.

**Cause.** Noticing a restore emptied the mark in place, and began the store's progress anew at the backup's count. The second backup brought the mark's bytes back. It had missed `synced.N`, which is renamed as it reads, and was ahead of the new count.

**Fix.** The file `copied-at` already says that a store was found to be a copy, and only the next mark removes it. While it is there, a mark that is not younger is void.

**Tests.** `so_does_a_later_backup_that_is_written_over_a_restored_one` in `crates/store/tests/restores.rs`. `or_end_the_wait_of_a_copy` shows no false alarm if 0.5.0 ran in between.

**Option.** Voiding by a new file needs no further state, but without birth times a later mark can get the old inode again.

**Cost.** Without birth times, a copy that went back to 0.5.0 and rejoined there copies once more at its upgrade.

**Since 0.7.0.** [A store that 0.5.0 ran last is a copy](../old-disks.md), whatever its times. The code and the tests that passed such a store are gone.
