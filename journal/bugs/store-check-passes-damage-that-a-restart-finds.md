# The check of a running store passed damage that a restart found

**Found by** an independent tester (a model) of the core and the operator's tools.

**How it showed.** Four running nodes lost a bit in a table's trailer, one in its metadata, one in the list of files, and a whole table. Their checks passed. After a crash all four set their stores aside at once, and the money froze.

**Cause.** [The check](unseen-bit-flips-freeze-a-cell.md) excused a wrong checksum if the open table still gave its records, and swallowed all errors of reading.

**Fix.** The excuse is deleted. A listed file that is changed or gone is damage, and so is a wrong list. An unreadable one ends the node, as any failing disk does.

The check at first still left out the two journals, the head and the shelf of departed seats. It now reads those too. Memory holds all that the journals, the head and the list do, so damage there only forces a checkpoint, which writes them anew.
Setting the store aside for it would have been worse than not looking, since the next checkpoint would have healed it. A table is [mended](unseen-bit-flips-freeze-a-cell.md) from its parity. A missing table, journal or head is damage.

Before there was mending, the stricter check froze the cell by itself: the tester's five damaged nodes all noticed in one pass, and set their stores aside together. In the same case now, only the node whose table was deleted does so, and money moves before and after the crash.
Three nodes of a group that each lose a whole file within one pass would still freeze it.

**Tests.** The two that begin `the_check_of_an_open_store`, and `damage_to_old_left_facts_that_nobody_reads_is_noticed_and_repaired`.

**Cost.** Each pass reads both journals, usually under 8 MiB. A node that has a shelf runs a second checking thread.
