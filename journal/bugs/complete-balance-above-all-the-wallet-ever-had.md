# A complete balance was above all that the wallet ever had

**Found by** an independent tester (a model) of clients' records.

**How it showed.** One served copy paid and was paid, and a more distant one was asked meanwhile. A wallet that never had over 1,000 showed a complete 1,300.

**Cause.** The answer had income up to the end of its look, and spending only up to a reading of the log before that. A sync had the same order, for notes that were slow to settle.

**Fix.** If the history has grown since the question, the wallet reads the log once more. It then leaves out whatever a note alone has brought since that reading began. Income that the log has may stay, since any payment that was final before it stands earlier in the log. A sync ends with the log too.

**Test.** `a_complete_balance_has_all_that_was_final_and_no_more_than_the_wallet_ever_had`, in `crates/wallet/tests/wallet/moments.rs`.

**Cost.** One more round trip and 14 requests for a served balance during which money moved, and for a watch-only sync.

**Not built.** Reading again after each credit would never end at a busy shop. Holding credits back during a reading would let questions about the balance delay events.
