# old-half-done-send-unseen

**Found by** an independent tester (a model) of upgrades.

**How it showed.** A `send` that 0.2.0 left half done was not in `history`. `verify` paid it, and a repeat without its id paid twice.

**Cause.** Releases up to 0.2.0 stored a transaction and no order. Two commands had learnt to look for those, and the rest asked only for orders.

**Fix.** `Wallet::orders` and `Wallet::order` list them (`order/half_done.rs`), so every caller sees them. Those with no id are in `history` and stop `verify` too. The two special cases are gone.

**Test.** `what_0_2_0_left_half_done_waits_like_any_payment` in `crates/thistle/tests/commands/upgrade.rs`.

**Cost.** One more reading of the unfinished transactions when a wallet opens.

**Rejected.** Storing them as orders at the upgrade. An order tries again when its transaction dies, which 0.2.0 did not, so an old backup could pay what its user has since paid another way.
