# send-all-repeat-denied

**Found by** an independent tester (a model) of [an earlier fix](send-all-repeats-a-fixed-amount.md), which caused it.

**How it showed.** `send ADDRESS 101 --id X` was refused. Another copy paid `all --id X`. The first copy refused the repeat of that, and said that the id had paid a given amount.

**Cause.** The note that the id was given an amount outlived the refusal.

**Fix.** The note holds the amount, and counts only for an order or a receipt of that amount.

**Test.** `send_all_is_a_repeat_where_its_id_was_refused_an_amount_before_another_copy_paid_it` in `crates/thistle/tests/commands/untold.rs`.

**Cost.** 8 bytes in each such row. If the other copy's `all` came to exactly the amount that was given here, the repeat exits 1, and says truly that the id has paid that amount.
