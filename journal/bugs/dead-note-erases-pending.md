# A second, dead note erased a pending payment

**Found by** a model, as an untried lead. A developer (a model) repeated it in a test.

**How it showed.** A watch-only wallet showed 100 as pending. The payer posted another note for the same paid key, in a transaction that it never signed. `pending` fell to 0, with `complete` true, until the first note's next attempt.

**Cause.** A pending payment was filed under its paid key alone, and any note for that key that ended took it away. A key commits to the first input, and not to the whole transaction.

**Fix.** The row names the transaction that pays it, and only a finding about that transaction, or the payment's credit, ends it (`books/pending.rs`). A look compares in the same way.

**Test.** `a_dead_note_for_the_same_key_leaves_a_payment_pending`, in `crates/wallet/tests/wallet/troubling_notes.rs`.

**Cost.** 32 bytes for each pending payment. Older rows are read as they are.
