# month-rule-beside-hidden-booking

**Found by** an independent tester (a model) of the fixes to payouts.

**How it showed.** `january`, `february` and `march` were paid, and a stalled cell hid one booking. In a restored wallet `march` was told that later months had been paid, or `january` exited 0 and paid nobody.

**Cause.** The rule for months with no year compared places, and a hidden booking has the first place.

**Fix.** Where the order of two bookings is hidden, that of their payments counts (`Past::order_of`). If that is unknown too, and matters, the run is refused and says so.

**Test.** `a_hidden_month_with_no_year_keeps_its_turn` in `crates/wallet-cli/src/payout/tests.rs`.

**Cost.** A repeat of a finished month exits 1 while the order is unknown.
