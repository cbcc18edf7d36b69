# history-hides-waiting-cancel

**Found by** an independent tester (a model), as a lead.

**How it showed.** After a `cancel` timed out, `history` said that `sync` goes on with the payment.

**Cause.** The row did not look at stored cancels.

**Fix.** Its text says that the payment is being cancelled. JSON and CSV still say `waiting`. An id in a stalled cell keeps the old text.

**Test.** `history_says_that_a_cancel_is_waiting` in `crates/thistle/tests/commands/untold.rs`.

**Cost.** None.
