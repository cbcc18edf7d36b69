# A stalled inbox went unnoticed if its address was learnt later

**Found by** an independent tester (a model) of the wallet's commands.

**How it showed.** `sync` was complete while a payment lay in a stalled inbox.

**Cause.** A stored flag said whether an inbox was stalled. It was worked out only when the list of cells changed.

**Fix.** Nothing is stored. The answer is worked out when asked, from both inboxes of every address.

**Test.** `a_stalled_inbox_counts_although_its_address_is_learnt_after_the_hole`, in `crates/wallet/tests/wallet/completeness.rs`.

**Cost.** None.
