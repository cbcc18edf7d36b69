# An untouched store can count as a copy at its upgrade (now the rule)

**Found by** an independent tester (a model) of the fixes to nodes and stores.

**How it showed.** [The test of times](backup-of-0.5.0-restored-in-place-pays-twice.md) raised two false alarms that were not foreseen. No money is at risk, and `node moved` ends them.

1. 0.5.0 stopped cleanly, 0.6.0 failed to start, and then came `chown`. The failed start had written the head again, which looked like a crash.
2. 0.5.0 once failed to start on a full disk, and left an empty draft of its mark. Its next start used that file, and that run ended in a crash. A mark that was written long after its birth looks like a plain `cp`.

**Fix, for the first.** A start leaves a head alone that is right.

**The second had no fix.** A store that `cp` wrote, its mark first and its head later, has the same times. So does `chown` after a crash. Their mirror image is [a backup that looks like a crash](backup-without-times-passes-at-the-upgrade.md).

**The end.** [A store that 0.5.0 ran last is a copy](../old-disks.md), whatever its times. Nobody is surprised any more: the manual says so, and `nodes upgrade` refuses unless told.

**Test.** `a_store_that_0_5_0_ran_last_is_a_copy_until_it_is_marked_again`, in `crates/store/tests/restores.rs`, replaces the two that passed such stores.
