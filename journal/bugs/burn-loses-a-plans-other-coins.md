# One burnt coin lost a plan's other coins

**Found by** the author of desks, who listed it as a limit. No release had it.

**How it showed.** A plan merges 34 coins in three transactions, and those in a fourth. Other software spends one coin of the first. All 34 then counted as lost, though 18 had been merged into keys that had spent nothing.

**Cause.** A transaction that ended burnt lost all its inputs, even if it had never been sent. The reason was that their signatures exist.

**What nodes do with those.** Each spend is checked against its own parents, so a group saves the spend of a sound input even though the transaction can never be final. So whoever has the signed file can destroy such a coin,
but can pay nobody, and cannot undo a payment that is final. The same holds for the coins of every plan that is void, and those have always stayed in the balance. No desk sends a transaction before all its parents are final.

**Fix.** A transaction that ends beneath a burnt parent frees its coins. The fold lets later intents have them at its first `Ended`, and only then: a second copy's `Ended` may follow such an intent.
The coins that a parent has yet to make come with that parent, if it is final. The signer takes them into a new plan once it has forgotten the old one, as it must for the plan's rows.

**What is left.** The other coins of the transaction that has the burnt one are lost, as in any payment, since their spends are saved.
If the file's holder sends a spared coin's old spend, the next sync shows the coin as lost. If that happens while a payment is spending it, that payment burns.

**Tests.** `a_burn_spares_the_coins_that_a_later_merge_would_have_joined_to_it` and `whoever_has_the_file_can_destroy_a_spared_coin_but_undo_no_payment` in `crates/wallet/tests/wallet/desks/faults.rs`.
