# Unseen bit flips in three stores freeze a cell (partly open)

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** One bit flipped in each of three stores, at different times and in different records. All nodes seemed well. Then an audit or a join read all three at once, and each node set its whole store aside. The cell froze, although every record had 6 good copies.

**Causes.** Nothing read old records, so damage gathered. And one bad block costs a whole store.

**Fix.** A running node checks [all its files](store-check-passes-damage-that-a-restart-finds.md) in the background. And each file of records has Reed-Solomon parity beside it, which restores any 4 pages of 4 KiB in each MiB.
Whoever meets a bad block mends the file in place and tries again: a read, a scan, a merge, the start or the check. Nothing is written unless the whole file then has the checksum that the tree lists, so a mended store has lost no promise.

Losing only the block's keys was not built. A lost block uncovers older values of its keys, and may hold what no neighbour has, such as the node's own vouches. Parity needs no rule in the node, and serves wallets and servers too.

**Tests.** `crates/store/tests/mending.rs`. In `crates/thistle/tests/commands/disk_faults.rs`, `bits_that_flip_at_once_in_different_records_of_three_stores_freeze_nothing` and `a_flipped_bit_that_nobody_reads_is_noticed_and_repaired`.

**Cost.** One thread, which reads 1 MiB a second on average, and rests 10 minutes between passes. A pass over 10 GiB takes 3 hours, and begins anew at each start.
Parity takes 1.8% more disk, and up to 16 KiB for a small file. Each new file is read once more, by the thread that wrote it, and no sync is added. The format's number stays, since earlier releases ignore the folder.

**What is left.** A store is still set aside for any of these, and three such stores in a group freeze its cell:

- Damage to a journal or the list of files that a start meets before the check does. `nor_do_bits_that_flip_in_the_journals_of_three_stopped_nodes` is expected to fail. Those are a few MiB, whatever the store's size. Parity for them would have to be written at every sync.
- Over 4 bad pages in one MiB, or a lost file.
- Damage to a file that has no parity yet. An earlier release's files get theirs in the check's first pass.

The check misses rot beneath a page that the system has cached.
