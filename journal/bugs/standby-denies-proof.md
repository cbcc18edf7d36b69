# standby-denies-proof

**Found by** an independent tester (a model) of shops.

**How it showed.** Just after one copy had answered 200, another answered 404 for the payment's proof.

**Cause.** It had read the intent, but a proof needs the posting, which came only with the transaction's end.

**Fix.** `Wallet::find_proof` asks after the settles of an open transaction that pays the key, and fails as unavailable until that is final.

**Test.** `a_standby_proves_a_payment_as_soon_as_another_copy_has_made_it` in `lab/thistle-lab/tests/shop/fates.rs`.

**Cost.** One round trip in that case. Some 404s become 503.
