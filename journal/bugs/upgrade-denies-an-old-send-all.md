# upgrade-denies-an-old-send-all

**Found by** an independent tester (a model) of the fixes to wallets. No release had it.

**How it showed.** Release 0.5.0 ran `send all --id X` while another copy took deposits. After the upgrade, about one repeat in eight was told that it had not been `all`, and to take a new id.

**Cause.** [An earlier fix](send-all-repeats-a-fixed-amount-at-other-copy.md) guessed from the dates in the history whether the wallet had held more. A deposit may come after a sweep has read its balance, and before it pays.

**Fix.** The guess is deleted. `send` logs that an amount was given, as it logs `all`. An id with neither note may be repeated by `all`, as in 0.5.0.

**Test.** `all_repeats_a_sweep_of_0_5_0_that_a_deposit_overtook` in `crates/thistle/tests/commands/one_rule.rs`, written with the fix.

**Cost.** About 25 bytes and the id, in the log and in each copy's store, for a `send` with a named id. The note is queued with the intent.

**What remains.** [Ids with no note](send-all-repeats-a-payment-of-the-library.md). By reading: if a copy that has not heard of an old sweep repeats it with its exact amount, that counts as given from then on.

**Considered.** Change does not prove that an amount was given, since the sweep may spend the late deposit.
