# After an outage, a takeover and the next month are refused

**Open.** Release 0.5.0 has it too. No fix was tried, for lack of time.

**Found by** an independent tester (a model) of the fixes to payouts.

**How it shows.** February is paid. March times out before its booking, and is cancelled. `2027-03-fix` is refused as a repeat of February, and then `2027-04` as one of March. `--again` pays them.

**Cause.** A month follows another only if that is booked under the very same name but for its month. A cancelled name with no booking would have to stand for it, which loosens the check for repeats.

**Test.** `and_the_next_month_follows_its_correction` in `crates/wallet/src/payout/edit_tests.rs`, expected to fail.
