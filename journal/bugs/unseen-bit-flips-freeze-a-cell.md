# Unseen bit flips in three stores froze a cell

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** One bit flipped in each of three stores, at different times and in different records. All nodes seemed well. Then an audit or a join read all three at once, and each node set its whole store aside. The cell froze, although every record had 6 good copies.

**Causes.** Nothing read old records, so damage gathered. And one bad block costs a whole store.

**Fix.** A running node checks [all its files](store-check-passes-damage-that-a-restart-finds.md) in the background. And each file of records has Reed-Solomon parity beside it, which restores any 4 pages of 4 KiB in each MiB.
Whoever meets a bad block mends the file in place and tries again: a read, a scan, a merge, the start or the check. Nothing is written unless the whole file then has the checksum that the tree lists, so a mended store has lost no promise.

Losing only the block's keys was not built. A lost block uncovers older values of its keys, and may hold what no neighbour has, such as the node's own vouches. Parity needs no rule in the node, and serves wallets and servers too.

**Tests.** `crates/store/tests/mending.rs`. In `crates/thistle/tests/commands/disk_faults.rs`, `bits_that_flip_at_once_in_different_records_of_three_stores_freeze_nothing` and `a_flipped_bit_that_nobody_reads_is_noticed_and_repaired`.

**Cost.** One thread, which reads 1 MiB a second on average, and rests 10 minutes between passes. A pass over 10 GiB takes 3 hours, and begins anew at each start.
Parity takes 1.8% more disk, and up to 16 KiB for a small file. Each new file is read once more, by the thread that wrote it, and no sync is added. The format's number stays, since earlier releases ignore the folder.

## Journals, and the list of files

Parity for these would have to be written at every sync, so at first one bit in the journals of three stopped nodes still froze a cell.

**Fix.** A node copies each frame to `store/spare/` once it is durable, and the list of files when that changes. A start takes from there whatever fails its checksum, and writes it back.
The copies are not synced, since no answer rests on them. The list is restored only if one of its two files still matches the copy, so an outdated one is never opened.

**Options.** Trying each bit against the frame's checksum needs no file, but takes minutes for a large frame and mends no sector. Parity at a clean stop does nothing for a crash.

**Tests.** `crates/store/tests/spares.rs`, and `nor_do_bits_that_flip_in_the_journals_of_three_stopped_nodes`, which was expected to fail until then.

**Cost.** One more write to the page cache for each sync, and a few MiB of disk.

## What still counts as a lost disk

- Over 4 bad pages in one MiB, a lost file of records, or damage to both copies of a frame.
- Damage to a file that has no parity yet. An earlier release's files get theirs in the check's first pass.

Three lost disks in a group are beyond the premise, and freeze its cell.
