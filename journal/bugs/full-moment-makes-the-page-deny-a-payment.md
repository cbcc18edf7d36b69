# After a moment of full storage, the browser wallet denied a payment

**Found by** an independent tester (a model) of the page and the browser wallet.

**How it showed.** The disk was full for 2 s during a cancel. Later the payment was sent anew, and the tab closed. The next tab paid it, and its form said "Nothing was paid".

**Cause.** One failed write ended the store of cancels and attempts until the tab closed, and nothing noticed. So the next tab recalled the attempt before the last.

**Fix.** That store makes up for a failed sync with its next. A payment is taken only once it has synced.

**Test.** `a_persevering_store_makes_up_for_a_failed_sync_with_the_next`, in `crates/store/tests/replayed.rs`, was written with the fix. No test of ours fills a real browser's disk.

**Cost.** After a failure the small store is written whole.

**Rejected.** Stopping the wallet, as for its records, would keep a cancel from the network.
