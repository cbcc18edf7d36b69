# A running node accepted a backup that was written over it in place

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** Backups were put back with `rsync -a --inplace --delete` under seven idle nodes. Each logged a mend. After a restart none was a copy, and coins paid twice.

**Cause.** [A running node](running-node-blesses-a-restored-backup.md) watched only its head, which such a restore keeps. It took the backup's `synced.N` for its own, damaged, and mended it.

**Fix.** It watches that file too, and exits if it is deleted or another has its place.

**Test.** `an_open_store_notices_a_backup_that_is_written_over_it_in_place`, in `crates/store/tests/restores.rs`.

**Cost.** One open file, and a look into the folder with each round of chores.

**What is left.** [A backup from before the upgrade that leaves the mark alone](old-backup-under-a-new-mark.md) still passes at the next start, and so does [a tool that tracks renames](restore-that-renames-passes.md).
