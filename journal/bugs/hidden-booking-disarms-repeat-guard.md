# hidden-booking-disarms-repeat-guard

**Found by** an independent tester (a model) of payouts.

**How it showed.** A stalled cell hid March's booking, and March was paid again under `2027-3` with `--ignore-unfinished`.

**Cause.** Bookings known only from the history were put first, as the oldest. That is right for 0.2.0 and wrong for a hidden page.

**Fix.** Such a booking is older than last month's only if no unread place follows that month's first page (`Past::is_before`).

The script then failed once more. A stall can hide both the booking and the page that says whom it paid, and freeze the coin that paid, so that a restored copy sees no trace of March. If two unread places follow the last readable booking, a new payout now needs `--again`.

**Test.** `a_payout_whose_booking_is_hidden_is_not_taken_for_an_old_one`, `an_archive_that_may_hide_a_whole_payout_books_nothing_without_again` and `a_hidden_payout_is_older_than_a_month_that_was_booked_after_the_gap` in `crates/wallet-cli/src/payout/tests.rs`.

**Cost.** The first monthly payout after a page is hidden may need `--again`, and so did the first of any kind behind two hidden places. Later ones were spared, so that `--again` would not become a habit. [They need it now too](again-repays-hidden-rows.md).
