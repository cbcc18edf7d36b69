# A backup from the second of the upgrade passed

**Found by** an independent tester (a model) of the fixes to stores, and [by a fixer](old-backup-under-a-new-mark.md) (a model).

**How it showed.** Seven nodes of 0.5.0 were stopped, backed up and started on 0.6.0, all within one second. They paid. The backups were put back with `rsync -a --inplace --delete`, no node counted as a copy, and coins paid twice.

**Cause.** That tool skips a file of the same size and second, so [the new mark stayed](old-backup-under-a-new-mark.md).

**Fix.** The path in a mark now ends with a slash. So the two marks differ in size, and the tool brings back the old one, which names a file that is gone. Every release reads that path as the same folder, and no rule has changed.

**Test.** `a_tool_that_skips_files_of_the_same_size_and_time_brings_back_the_mark_of_0_5_0`, in `crates/store/tests/restores.rs`.

**Cost.** One byte.

**What is left.** [A mark that stays for another reason](old-backup-under-a-new-mark.md).
