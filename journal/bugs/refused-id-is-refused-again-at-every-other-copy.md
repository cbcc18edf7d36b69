# refused-id-is-refused-again-at-every-other-copy

**Found by** an independent tester (a model) of wallets.

**How it showed.** An id that had once lacked money was refused for ever by copies that took turns, and by every restore.

**Cause.** A copy knew only its own refusals, and an outdated request logged one more.

**Fix.** The fold counts another copy's refusal as heard, and `Wallet::order` and `last_refusal` go by the log. An outdated `send` or `payout` logs nothing, and says only that this command paid nothing. The API's 422 still logs. Refusals that 0.5.0 had folded count as the first that were heard, so no program's payout passes them unasked.

**Test.** The seeded `synced_copies_agree_on_every_id_and_any_of_them_can_ask_again` and `a_payout_that_had_not_heard_of_a_refusal_does_not_outdate_the_copy_that_had` in `crates/wallet/tests/wallet/fates.rs`, and `copies_that_have_not_heard_of_a_refusal_do_not_refuse_each_other_in_turn` in `crates/thistle/tests/commands/one_rule.rs`.

**Cost.** A row for each id that another copy has refused.

**Kept.** `known_life`, since an upgraded store may hold a refusal that the log has yet to import.
