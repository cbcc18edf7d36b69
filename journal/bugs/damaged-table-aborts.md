# damaged-table-aborts

**Found by** an independent tester (a model) of spends.

**How it showed.** One damaged byte made a node ask for 86 GB and abort, at every start.

**Cause.** The tree's library reserves memory by a count that it has not yet checked.

**Fix.** The store checks each table's list of contents first, and moves a spoilt table to `strays/`. If the tree lists that table, the store is then damaged, and is set aside.

**Test.** `any_byte_of_any_file_set_to_its_highest_value_is_reported_or_harmless` in `crates/store/tests/damage.rs`, which aborted before, and so could not be marked as expected to fail.

**Cost.** Two small reads for each table at a start.

**Considered and left.** Calling every spoilt table damage would condemn a sound store for a file that a power cut tore before the tree listed it.
