# month-rule-beside-hidden-booking

**Found by** an independent tester (a model) of the fixes to payouts.

**How it showed.** `january`, `february` and `march` were paid, and a stalled cell hid one booking. In a restored wallet `march` was told that later months had been paid, or `january` exited 0 and paid nobody.

**Cause.** The rule for months with no year compared places, and a hidden booking has the first place.

**Fix.** Where the order of two bookings is hidden, that of their payments counts (`Past::order_of`). If that is unknown too, and matters, the run is refused and says so.

**Test.** `a_hidden_month_with_no_year_keeps_its_turn` in `crates/wallet-cli/src/payout/tests.rs`.

**Cost.** A repeat of a finished month exits 1 while the order is unknown.

## Months of which nothing shows

**How it showed.** In the same tester's script, `january` still exited 0 in 3 of 36 wallets, whose histories lacked a later month. And by reading: a hidden payout that was older than last month's was paid again by this month's, although its name might have this month.

**Cause.** Both rules took a name that they could not see for one with no month.

**Fix.** Each unread place counts as a month that may have followed. A nameless payout is not excused as old if an unread place comes before last month's booking.

**Tests.** `an_old_month_does_not_pass_for_paid_while_a_later_one_may_be_hidden` and `a_hidden_payout_may_have_paid_for_this_month_although_it_is_older_than_the_last` in `crates/wallet-cli/src/payout/tests.rs`.
`a_hidden_payout_is_older_than_a_month_that_was_booked_after_the_gap` had required that such a month is booked with no option. It now requires a refusal, and that the month is finished with no option once it is booked.

**Cost.** Such a month needs `--again` for the rows that it shares with a nameless payout. Beside two unread places, a repeat of even the latest month with no year may exit 1.
