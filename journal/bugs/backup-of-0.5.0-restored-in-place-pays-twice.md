# A backup that was restored under 0.5.0 passed after the upgrade

**Found by** an independent tester (a model) of the core and the operator's tools.

**How it showed.** Seven running nodes of 0.5.0 are backed up, pay the supply, and crash. The backups are written over the stores in place, and 0.6.0 is started. No node notices, and the supply is paid again. The manual had said that this is noticed.

**Cause.** Release 0.5.0 keeps no [trace of its progress](backup-restored-in-place-pays-twice.md) outside the bytes of its files.

**A proof that was wrong.** The restored store has the same names, bytes, inodes and birth times as one that crashed at the moment of the backup. Only the times of change differ, and `chown` changes those too.
So this was first called unfixable. A reviewer (a model) pointed out that this shows only that the two look alike. A false alarm costs a copy, and a missed one the currency.

**Fix.** A store that has never been followed is a copy if its run did not stop cleanly and its head was changed after its last write, as `cp -a` leaves it. So it is if its mark was written over a second after that file was made, as plain `cp` leaves it.
The mark is voided before the head is written again, so a failed start loses no evidence.

**Tests.** In `crates/store/tests/restores.rs`, `a_backup_that_was_restored_before_the_store_was_ever_followed_shows` was expected to fail until then. `such_a_store_raises_no_alarm_after_a_crash_nor_after_a_stop_and_chores` is its control.

**Cost.** One false alarm, at the upgrade only: after a crash of 0.5.0 and then `chown`, `chmod` or a hard link, or after `touch`. The node then copies from its neighbours, or goes on after `node moved`.

**What no later release can see.** A backup that 0.5.0 has run on since: its files then bear no trace. Nor do they after [a tool that keeps no times](backup-without-times-passes-at-the-upgrade.md), if it skips the unchanged mark or the file system has no birth times, or if 0.4.0 or earlier ran them last, since those made no mark.

**Since 0.7.0.** [A store that 0.5.0 ran last is a copy](../old-disks.md), whatever its times. The code and the tests that passed such a store are gone.
