# payout-paid-after-cancel-by-its-shown-id

**Found by** an independent tester (a model) of clients.

**How it showed.** `history` showed a waiting row under its payout's name alone. `cancel` of that name said that no copy would ever pay it, and the next `sync` paid every row.

**Cause.** `cancel` closed any text as an id. A payout pays under the ids of its batches.

**Fix.** `cancel NAME` also stops every batch that is booked under that `--id`, by any copy, and fails if one has paid. A waiting row shows its batch's id too.

**Test.** `a_payout_is_cancelled_by_its_name_at_any_copy` in `crates/thistle/tests/commands/interrupted_payouts.rs`.

**Cost.** A reading of the archive.

## A hidden booking

**How it showed.** If a stalled cell hid the page with the booking, `cancel` at another copy warned, and exited 0. The first copy's `sync` then paid.

**Fix.** It exits 1, and says what is stopped and what is not. The id of a batch, a request or a ticket needs no archive, so that still exits 0.

**Why it cannot bind.** A batch's id comes from the file, and only the hidden page leads from the name to it. Without the id nothing can stop a batch that is being proposed, or tell that one has paid.
A second record under the name could be stalled too, and payouts of 0.3.0 have none.

**Tests.** `a_cancel_does_not_claim_to_have_stopped_a_payout_whose_booking_is_hidden` and `a_cancel_whose_name_gets_no_answer_says_so_and_stops_the_batches`, in `crates/thistle/tests/commands/stalled_payouts.rs`.
The second also showed that a stalled name kept `cancel` from reading the archive at all.

**Cost.** With an unread page, the `cancel` of a plain `send` exits 1 too. A payout of 0.2.0 is [not always known by its name](cancel-denies-old-payout.md).
