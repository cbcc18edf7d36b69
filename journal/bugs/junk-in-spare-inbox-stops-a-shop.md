# Junk in the spare stopped a shop's payments

**Found by** an independent tester (a model) of the money rules.

**How it showed.** After 3,000 free notes and one look, withdrawals took a minute.

**Cause.** That of [junk before a sync](junk-notes-hold-up-a-payment-for-minutes.md). Each look also fetched the whole spare again.

**Fix.** The same, and a look fetches only the notes that it has not met.

**Test.** `nor_does_a_server_that_finds_them_in_its_spare`, in `crates/wallet/tests/wallet/floods.rs`.

**Cost.** The same.
