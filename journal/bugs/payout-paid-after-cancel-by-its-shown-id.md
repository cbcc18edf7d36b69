# payout-paid-after-cancel-by-its-shown-id

**Found by** an independent tester (a model) of clients.

**How it showed.** `history` showed a waiting row under its payout's name alone. `cancel` of that name said that no copy would ever pay it, and the next `sync` paid every row.

**Cause.** `cancel` closed any text as an id. A payout pays under the ids of its batches.

**Fix.** `cancel NAME` also stops every batch that is booked under that `--id`, by any copy, and fails if one has paid. A waiting row shows its batch's id too.

**Test.** `a_payout_is_cancelled_by_its_name_at_any_copy` in `crates/thistle/tests/commands/interrupted_payouts.rs`.

**Cost.** A reading of the archive.

**What is left.** This stops no waiting order whose booking a stalled cell hides, and no payout of 0.2.0, whose rows `history` shows by their ids.
