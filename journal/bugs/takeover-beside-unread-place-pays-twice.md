# takeover-beside-unread-place-pays-twice

**Found by** an independent tester (a model) of wallets and payouts.

**How it showed.** A `sync` finished a killed payout, and a cell stalled that held the archive's next place. The corrected row was then paid with `--ignore-unfinished`, beside the wrong one.

**Cause.** Beside an unread place the option is needed for any payout, so it was not taken to mean a takeover, and two of a takeover's rules were off.

**Fix.** The exception is deleted. Three more rules grew laxer with a hidden page, since they took a booking with no date for the oldest: which payout is the latest
with such a row, whether an ended row already has its heir, and whether 0.3.0 took a row over. They now ask whether it may be later (`Past::may_be_after`). A takeover's ended rows also stop excusing new ones once an unread place follows.

**Tests.** In `crates/wallet-cli/src/payout/tests.rs`: `an_unread_place_does_not_let_a_takeover_correct_a_row_that_has_gone_through`, `a_correction_whose_booking_is_hidden_is_not_paid_once_more`,
`a_row_that_0_3_0_took_over_is_not_paid_beside_a_hidden_correction` and `a_takeover_before_an_unread_place_may_have_booked_its_rows_there`.

**Cost.** The first payout after a place is hidden may need `--again` for a bonus with no memo, or for a new payee with a paid row's amount and memo. Next month's `--id` needs none.
Finishing a payout beside an unread place needs it if a payout with no date has paid the same addresses.
