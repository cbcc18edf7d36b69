# send-all-id-after-lost-disk

**Found by** an independent tester (a model) of the wallet.

**How it showed.** On a restored wallet, the repeat of `send all --id X` was told to choose another id.

**Cause.** The amount that `all` had stood for came only from a local receipt.

**Fix.** It now comes from the id's slot, by `Wallet::id_use`, which changes nothing. The old code cancelled the id to ask about it.

**Test.** `send_all_with_an_id_is_a_repeat_at_a_copy_that_finds_no_record_of_it` in `crates/thistle/tests/commands/untold.rs`.

**Cost.** One more round trip for `send all --id`.
