# A backup of a node of 0.5.0 that had just started can pass at the upgrade

**Found by** an independent tester (a model) of the fixes to stores.

**How it shows.** 0.5.0 is restarted, and backed up with `cp -a` before its next sync. It pays, crashes, gets the backup in place, and is upgraded. Of 42 such stores 2 passed, never enough at once to pay twice.

**Cause.** [The test of times](backup-of-0.5.0-restored-in-place-pays-twice.md) needs a head that is younger than the mark. The start's own sync can fall into the mark's tick of the kernel's clock. Both that passed differed by under 1 ms, and that it was zero is inferred.

**At first no fix was built.** Doubting equal times too was rejected on paper. A clean stop can give its last sync and its mark one time as well, and `chown` would then make an honest store a copy.

**Fix.** [A store that 0.5.0 ran last is a copy](../old-disks.md), whatever its times. It costs whoever skips 0.6.0 a new incarnation.

**Test.** `a_backup_shows_whose_head_has_the_time_of_its_mark`, in `crates/store/tests/restores.rs`, fails without it.
