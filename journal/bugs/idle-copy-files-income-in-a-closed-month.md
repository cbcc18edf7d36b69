# An idle copy filed new income in a closed month

**Found by** an independent tester (a model).

**How it showed.** A laptop closed the month. A payment with a date before midnight then came, a phone collected it, and the complete statement grew by it.

**Cause.** Only the collecting folder's own last sync bounded the payer's date.

**Fix.** The statement [closes its days](../closed-days.md), which has the cost. Income that the log gets later, or lacks yet, is dated after them.

**Test.** `a_late_note_is_dated_after_the_close_at_a_copy_that_was_idle` in `crates/wallet/tests/wallet/closing/`, and the storm there.
