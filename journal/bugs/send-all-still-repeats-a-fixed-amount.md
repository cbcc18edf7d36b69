# send-all-still-repeats-a-fixed-amount

**Found by** an independent tester (a model) of the fixes to wallets.

**How it showed.** A wallet had collected 10 of its 510 tokens, and sent 10 with an id. At another copy, `all` with that id exited 0, and left 500.

**Cause.** The history dates a receipt by its collection, so the 10 looked like the whole balance.

**Fix and cost.** Those of [upgrade-denies-an-old-send-all](upgrade-denies-an-old-send-all.md).

**Test.** `all_is_no_repeat_of_a_given_amount_that_was_all_that_had_been_collected` in `crates/thistle/tests/commands/one_rule.rs`, written with the fix.
