# A full disk spoilt a move

**Found by** an independent tester (a model) of stores, by reading.

**How it showed.** In a test of the store alone, a faithful copy with an empty `copied-at`, as a full disk leaves it, could never void its original. `node moved` then says that the original has changed.

**Cause.** The count was written only if there was no such file.

**Fix.** It is written if the file is empty. The start that left it so had failed before any sync.

**Test.** `a_copy_whose_first_start_met_a_full_disk_takes_over_all_the_same`, in `crates/store/tests/restores.rs`.

**Cost.** None.
