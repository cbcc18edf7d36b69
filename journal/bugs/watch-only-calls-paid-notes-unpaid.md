# A watch-only copy called a paid note unpaid

**Found by** an independent tester (a model) of clients.

**How it showed.** It showed 5 tokens as pending, and said of the same payment that it had not been paid.

**Cause.** One finding stood for both a half-saved payment and a paid one that lacks its settle.

**Fix.** They are two findings, and only the first counts as waiting.

**Test.** `a_watch_only_copy_counts_a_paid_note_as_pending_and_not_as_waiting`, in `crates/wallet/tests/wallet/completeness.rs`.

**Cost.** None.
