# history-lists-one-payment-twice

**Found by** an independent tester (a model) of wallets.

**How it showed.** After a killed `send`, `history` had one payment as `sent` and as `waiting`.

**Cause.** A payment enters the history when it is final, and its order lasts until its notes are posted. Both were listed.

**Fix.** An open order says whether it is sent. `history`, the export and the page leave those out of what waits, and `history` notes that a `sync` is due. The API's orders have the field `sent`.

**Test.** `a_payment_that_is_final_and_unfinished_is_listed_once` in `crates/thistle/tests/commands/one_rule.rs`.

**Cost.** None.
