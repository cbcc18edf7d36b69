# `node moved` took over from a node that was still running

**Found by** an independent tester (a model) of the fixes to nodes and stores, by reading. A test of the store then showed it.

**How it showed.** A copy of an idle store that was in use voided the original's mark. That node would go on and mark its store again, which leaves two originals.

**Cause.** The original was voided without its lock.

**Fix.** It takes the lock, and a locked original counts as out of reach.

**Test.** `nor_one_that_is_in_use` in `crates/store/tests/restores.rs`.

**Cost.** None.
