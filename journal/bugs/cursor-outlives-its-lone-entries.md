# A cursor could outlive its lone entries

**Fixed before any release. Found by** a model that read the code. It has been shown only with rows planted in a virtual store.

**How it showed.** A node started with [lone entries](../lone-items.md) of a neighbour that its roster lacked. It deleted them at once, and that neighbour's cursor 20 s later.
Had it learnt the seat and restarted in between, it would have taken those items for copied.

**Cause.** Such a cursor lies under another key, which was recognised only through the roster.

**Fix.** The lone entries identify it too, so both go in one write.

**Test.** `a_cursor_goes_with_its_lone_entries_if_the_roster_lacks_their_lister`, in `crates/node/tests/node/junk.rs`.

**A second lead was no bug.** A review deletes waived rows before their link is saved. But both happen in one call of `Replicator::advance`, and the store is synced only between turns, all or nothing.
