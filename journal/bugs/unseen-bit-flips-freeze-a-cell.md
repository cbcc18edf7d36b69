# Unseen bit flips in three stores freeze a cell (partly open)

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** One bit flipped in each of three stores, at different times and in different records. All nodes seemed well. Then an audit or a join read all three at once, and each node set its whole store aside. The cell froze, although every record had 6 good copies.

**Causes.** Nothing read old records, so damage gathered. And one bad block costs a whole store.

**Fix,** of the first. A running node checks its files of records in the background, so a flip is found and repaired before the next.

**Test.** `a_flipped_bit_that_nobody_reads_is_noticed_and_repaired`, in `crates/thistle/tests/commands/disk_faults.rs`.

**Cost.** One thread, which reads 1 MiB a second on average, and rests 10 minutes between passes. A pass over 10 GiB takes 3 hours, and begins anew at each start.

**What is left.** Three flips that are each done before the first is repaired still freeze the cell: `bits_that_flip_at_once_in_different_records_of_three_stores_freeze_nothing` is expected to fail. So can flips that gathered under an earlier release. To fix that, a node must lose only the bad block's keys, and fetch those from its group.
The check misses rot beneath a page that the system has cached, and [files outside the tree](store-check-passes-damage-that-a-restart-finds.md).
