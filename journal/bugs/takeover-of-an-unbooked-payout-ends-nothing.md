# The takeover of a payout that was never booked ends nothing

**Fixed** in 0.7.0, by [payouts as objects](../payouts-as-objects.md). A correction keeps the id, so the old file differs from the payout, and is refused. `cancel --for-good` ends a name that was never booked.

**Test.** `a_correction_of_an_unbooked_payout_keeps_its_id_so_the_old_file_is_refused_and_next_month_paid` and `a_payout_that_is_ended_for_good_matches_no_file_and_blocks_no_month` in `crates/wallet/tests/wallet/amendments.rs`.

## After 0.7.0

If the correction got a new id all the same, only addresses tied it to the cancelled one. With none in common, the old job's retry paid too.

**Fix.** The log never had the cancelled rows, so anything may have replaced them. Their first booking needs `--again` once a single payment was made since the cancel, or a payout gained rows that is no earlier month.

**Considered.** Closing the id, as a single payment's cancel does, would refuse the plain rerun that the manual promises. A command cannot name a refusal.

**Cost.** In a busy wallet such a payout nearly always needs `--again`. The guard's own objections come first, so its user has seen those.

**Test.** `an_old_job_does_not_pay_a_cancelled_id_whose_correction_shares_no_address` in `crates/payout-rules/tests/rules/repeats.rs`.

## Up to 0.6.0

The code and the tests that follow are gone.

**Found by** an independent tester (a model) of the fixes to payouts.

**How it showed.** A payout with no memos timed out before its booking. The manual's three steps corrected each amount. A retry of the old job then paid too.

**Cause.** The log has only the cancel of a name, and none of its rows. So the takeover closes nothing.

**Fix.** The first booking of a cancelled month is refused if a payout whose name begins with its own has paid just its addresses.

**Cost.** Such a payout needs `--again` after a bonus to the very same people, if that is so named.

**Considered.** Any payout of the month would refuse a weekly payroll after a cancel. A whole fix needs a record that ends a name.

**Tests.** `a_payout_that_was_corrected_before_it_was_booked_pays_no_more` in `crates/wallet/src/payout/edit_tests.rs`. The one after it is expected to fail.
