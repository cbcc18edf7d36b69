# hidden-booking-disarms-repeat-guard

**Found by** an independent tester (a model) of payouts.

**How it showed.** A stalled cell hid March's booking, and March was paid again under `2027-3` with `--ignore-unfinished`.

**Cause.** Bookings known only from the history were put first, as the oldest. That is right for 0.2.0 and wrong for a hidden page.

**Fix.** Such a booking is older than last month's only if no unread place follows that month's first page (`Past::is_before`).

**Test.** `a_payout_whose_booking_is_hidden_is_not_taken_for_an_old_one` and `a_hidden_payout_is_older_than_a_month_that_was_booked_after_the_gap` in `crates/wallet-cli/src/payout/tests.rs`.

**Cost.** The first monthly payout after a page is hidden may need `--again`.
