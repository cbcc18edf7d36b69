# An untouched store can count as a copy at its upgrade (partly open)

**Found by** an independent tester (a model) of the fixes to nodes and stores.

**How it showed.** [The test of times](backup-of-0.5.0-restored-in-place-pays-twice.md) raised two false alarms that were not foreseen. No money is at risk, and `node moved` ends them.

1. 0.5.0 stopped cleanly, 0.6.0 failed to start, and then came `chown`. The failed start had written the head again, which looked like a crash.
2. 0.5.0 once failed to start on a full disk, and left an empty draft of its mark. Its next start used that file, and that run ended in a crash. A mark that was written long after its birth looks like a plain `cp`.

**Fix, for the first.** A start leaves a head alone that is right.

**What is left.** The second. A store that `cp` wrote, its mark first and its head later, has the same times. Dropping that rule lets the backup pass, which is worse.
Asking also that `tree/current` was written again, as `cp` would do, was rejected on paper: a restore that deletes `tree/` first would pass.
`chown` after a crash is the same choice, since it leaves the head's times as `cp -a` does. Its mirror image is [a backup that looks like a crash](backup-without-times-passes-at-the-upgrade.md).

**Tests,** in `crates/store/tests/restores.rs`. `such_a_store_raises_no_alarm_after_a_crash_nor_after_a_stop_and_chores` has the failed start. `nor_after_a_full_disk_and_a_crash` is expected to fail.

**Cost.** None.
