# The takeover of a payout that was never booked ends nothing

**Open** if the correction changes an address, or its name does not begin with the old one, or that is no month. Release 0.5.0 has it everywhere.

**Found by** an independent tester (a model) of the fixes to payouts.

**How it showed.** A payout with no memos timed out before its booking. The manual's three steps corrected each amount. A retry of the old job then paid too.

**Cause.** The log has only the cancel of a name, and none of its rows. So the takeover closes nothing.

**Fix.** The first booking of a cancelled month is refused if a payout whose name begins with its own has paid just its addresses.

**Cost.** Such a payout needs `--again` after a bonus to the very same people, if that is so named.

**Considered.** Any payout of the month would refuse a weekly payroll after a cancel. A whole fix needs a record that ends a name.

**Tests.** `a_payout_that_was_corrected_before_it_was_booked_pays_no_more` in `crates/wallet/src/payout/edit_tests.rs`. The one after it is expected to fail.
