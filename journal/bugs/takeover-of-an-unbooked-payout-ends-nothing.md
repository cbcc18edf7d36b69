# The takeover of a payout that was never booked ends nothing

**Fixed** in 0.7.0, by [payouts as objects](../payouts-as-objects.md). A correction keeps the id, so the old file differs from the payout, and is refused. `cancel --for-good` ends a name that was never booked.

**Test.** `a_correction_of_an_unbooked_payout_keeps_its_id_so_the_old_file_is_refused_and_next_month_paid` and `a_payout_that_is_ended_for_good_matches_no_file_and_blocks_no_month` in `crates/wallet/tests/wallet/amendments.rs`.

**Cost.** If the correction gets a new id all the same, only addresses tie it to the cancelled one. The old file is then refused if it shares one.

## Up to 0.6.0

The code and the tests that follow are gone.

**Found by** an independent tester (a model) of the fixes to payouts.

**How it showed.** A payout with no memos timed out before its booking. The manual's three steps corrected each amount. A retry of the old job then paid too.

**Cause.** The log has only the cancel of a name, and none of its rows. So the takeover closes nothing.

**Fix.** The first booking of a cancelled month is refused if a payout whose name begins with its own has paid just its addresses.

**Cost.** Such a payout needs `--again` after a bonus to the very same people, if that is so named.

**Considered.** Any payout of the month would refuse a weekly payroll after a cancel. A whole fix needs a record that ends a name.

**Tests.** `a_payout_that_was_corrected_before_it_was_booked_pays_no_more` in `crates/wallet/src/payout/edit_tests.rs`. The one after it is expected to fail.
