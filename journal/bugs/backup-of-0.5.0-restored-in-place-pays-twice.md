# A backup that was restored under 0.5.0 passes after the upgrade (open)

**Found by** an independent tester (a model) of the core and the operator's tools.

**How it shows.** Seven running nodes of 0.5.0 are backed up, pay the supply, and crash. The backups are written over the stores in place, and 0.6.0 is started. No node notices, and the supply is paid again. The manual had said that this is noticed.

**Cause.** Release 0.5.0 keeps no [trace of its progress](backup-restored-in-place-pays-twice.md) outside the bytes of its files.

**Why no later release can fix it.** The restored store has the same names, bytes, inodes and birth times as one that crashed at the moment of the backup. Only the times of change differ, and `chown` changes those too. With every store restored, no neighbour has a later stamp. Taking all such stores for copies would freeze a network that was only given to another user.

**What changed.** The manual's claim.

**Test.** `a_backup_that_was_restored_before_the_store_was_ever_followed_shows` is expected to fail.
