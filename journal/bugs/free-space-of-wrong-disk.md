# free-space-of-wrong-disk

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** With `store/` on a disk of its own, `status` gave another disk's free space.

**Cause.** It measured the node's directory.

**Fix.** It measures the store.

**Test.** `the_free_space_is_that_of_the_stores_disk` in `crates/thistle/tests/commands/advice.rs`.

**Cost.** None.
