# A disk that filled twice made an untouched store a copy

**Found by** an independent tester (a model) of the operator's tools. It came with [a fix](backup-restored-after-going-back-pays-twice.md), and was in no release.

**How it showed.** Seven nodes shared a disk that filled twice. Six then counted as copies, and payments stopped. A kill during a write, a failed start and `chown` did the same.

**Causes.** A failure between a frame and its rename left `synced.N` behind. The next start moved the head on but not that name, so if it failed too, the store looked as if 0.5.0 had run it, and got the test of times.
It failed that test, since its mark had been written into a draft that the first full disk had left.

**Fix.** A start moves the name before the head. And a mark is always a new file.

**Tests,** in `crates/store/tests/restores.rs`: `nor_do_a_lost_rename_a_failed_start_and_a_chore`, `nor_does_the_draft_of_a_mark_that_a_full_disk_left`.

**Cost.** None.
