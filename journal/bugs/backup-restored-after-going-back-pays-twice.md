# A restored backup passed if the node had gone back to 0.5.0

**Found by** an independent tester (a model) of the fixes to nodes and stores.

**How it showed.** Seven nodes tried 0.6.0 and went back. They were backed up, paid, crashed, were restored and upgraded. Coins paid twice.

**Cause.** [The test of times](backup-of-0.5.0-restored-in-place-pays-twice.md) was skipped if any `synced.N` existed, and 0.5.0 leaves that as it is.

**Fix.** It is skipped only if that name has reached the head's count. It [did not always](two-full-disks-make-a-copy.md) under 0.6.0.

**Test.** `so_does_one_that_was_restored_after_going_back_to_such_a_release` in `crates/store/tests/restores.rs`.

**Cost.** None.
