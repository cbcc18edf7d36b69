# After an outage, a takeover and the next month are refused

**Fixed** in 0.7.0, by [payouts as objects](../payouts-as-objects.md). A correction keeps the month's id, which the next month follows.

**Test.** `a_correction_of_an_unbooked_payout_keeps_its_id_so_the_old_file_is_refused_and_next_month_paid` in `crates/wallet/tests/wallet/amendments.rs`.

**Cost.** None.

## Up to 0.6.0

The code and the tests that follow are gone.

**Found by** an independent tester (a model) of the fixes to payouts.

**How it showed.** February is paid. March times out before its booking, and is cancelled. `2027-03-fix` is refused as a repeat of February, and then `2027-04` as one of March. `--again` pays them.

**Cause.** A month follows another only if that is booked under the very same name but for its month. A cancelled name with no booking would have to stand for it, which loosens the check for repeats.

**Test.** `and_the_next_month_follows_its_correction` in `crates/wallet/src/payout/edit_tests.rs`, expected to fail.
