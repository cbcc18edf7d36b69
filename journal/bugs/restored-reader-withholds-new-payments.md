# restored-reader-withholds-new-payments

**Found by** an independent tester (a model) of the library.

**How it showed.** A shop was restored beside a stalled cell that held its last page and a coin. `receipts` with the saved cursor gave only `Unavailable`, which the iterator takes as passing, although new payments were final and in the history.

**Cause.** With fewer receipts than the cursor counts, the reader took any `unfinished` work for "has yet to catch up". That count includes the wallet's own payments and coins, and beside a stall it never falls.

**Fix.** The reader waits only for notes that have no answer, and not while a stalled cell hides records. Otherwise it gives `ForeignCursor`, on which a program starts over and skips the keys that it knows. A cursor is still taken only for exactly its set.

**Test.** `a_cursor_that_a_copy_cannot_reach_is_refused_although_work_waits_for_a_stalled_cell` in `crates/thistle/tests/commands/stalled_payouts.rs`.

**Cost.** A program reads from the start where a stall that soon ends would have let it keep its cursor.
