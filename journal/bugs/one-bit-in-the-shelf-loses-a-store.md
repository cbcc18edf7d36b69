# Damage to one small file of `departed/` cost a whole store

**Found by** an independent tester (a model) of the fixes to nodes and stores, by reading.

**How it showed.** In a test, the store of old left facts did not open once its journal read as zeros. A node then sets its whole store aside, and three in a group freeze a cell.

**Cause.** Only the main store had [spares](unseen-bit-flips-freeze-a-cell.md).

**Fix.** This one keeps them too. If it loses a sync all the same, the main store's count of its syncs shows that.

**Test.** `the_old_left_facts_outlive_damage_to_any_one_of_their_small_files`, in `crates/thistle/tests/commands/disk_faults.rs`.

**Cost.** Under 1 MiB of disk, and two open files.
