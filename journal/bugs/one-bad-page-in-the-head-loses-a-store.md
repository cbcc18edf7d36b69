# One bad page in the head cost a whole store

**Found by** an independent tester (a model) of the fixes to nodes and stores.

**How it showed.** The head of a stopped node read as zeros, and its store was set aside. Three such nodes stalled their cells.

**Cause.** The head's two copies lie in one page, and [the spares](unseen-bit-flips-freeze-a-cell.md) left it out.

**Fix.** Each start writes a spare head. Its count is old, but if the journal has lost a sync too, `synced.N` is ahead and the store counts as a copy.

**Test.** `or_the_head` in `crates/store/tests/spares.rs`.

**Cost.** One small write at each start.
