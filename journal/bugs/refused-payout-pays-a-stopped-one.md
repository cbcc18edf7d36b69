# refused-payout-pays-a-stopped-one

**Found by** an independent tester (a model) of payouts.

**How it showed.** A payout that was refused for too little money paid 1,201 waiting rows of another.

**Cause.** It synced to find income, and every search woke every order.

**Fix.** Only a sync, a payment or going online wakes orders. A run uses `Wallet::refresh`, which finishes just what the log has decided. Its funds leave out what the sleeping orders will take.

**Test.** `a_run_that_is_not_accepted_starts_and_stops_no_order` and the test after it, in `crates/wallet/tests/wallet/refused_payouts.rs`.

**Cost.** No message or write. A run that is accepted still wakes all that waits in its folder.
