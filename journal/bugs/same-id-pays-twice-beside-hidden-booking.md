# same-id-pays-twice-beside-hidden-booking

**Found by** an independent tester (a model) of wallets and payouts.

**How it showed.** A payout got a late row of 20 tokens, and a stalled cell hid that booking. A restored wallet paid the row again as 25, under the same `--id`.

**Cause.** A hidden booking's name is guessed from the digest in its id, which works only if the history has just the rows of its file. Late rows became another payout's, so the check for edits missed them.

**Fix.** Beside an unread place, batches with no name may be this payout's, if it had begun before that place or if they are not a whole file. New rows that share an address or an amount with them are refused.
`--again` [does not waive that](again-pays-twice-under-one-id.md). A better guess would not do: the file may also have been cut.

**Tests.** `a_late_row_whose_booking_is_hidden_is_not_changed_under_its_id` and `a_paid_row_of_a_hidden_payout_that_was_cut_short_is_not_changed_under_its_id` in `crates/wallet-cli/src/payout/tests.rs`.

**Cost.** While the place is unread, such a late row needs a file and an `--id` of its own, also if the like row is one that 0.2.0 paid.
