# The check of a running store passed damage that a restart found

**Found by** an independent tester (a model) of the core and the operator's tools.

**How it showed.** Four running nodes lost a bit in a table's trailer, one in its metadata, one in the list of files, and a whole table. Their checks passed. After a crash all four set their stores aside at once, and the money froze.

**Cause.** [The check](unseen-bit-flips-freeze-a-cell.md) excused a wrong checksum if the open table still gave its records, and swallowed all errors of reading.

**Fix.** The excuse is deleted. A listed file that is changed or gone is damage, and so is a wrong list. An unreadable one ends the node, as any failing disk does.

**Test.** `the_check_of_an_open_store_finds_any_file_of_the_tree_changed_or_gone`.

**Cost.** A flip that spoils no record now costs a copy of the store too.

**What is left.** The check does not read the two journals, the head or the shelf of departed seats.
