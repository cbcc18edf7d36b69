# The takeover of a payout that was never booked ends nothing

**Open.** No fix was tried, for lack of time.

**Found by** an independent tester (a model) of the fixes to payouts.

**How it shows.** A payout times out in an outage before its booking, and is corrected by the manual's three steps. Then:

- A retry of the old job pays too, if the correction changed each amount and the rows have no memos.
- A takeover from the JSON listing pays a request that `send` has paid meanwhile.
- The next month's equal rows are refused, since no payout has last month's plain name. `--again` pays them.

**Cause.** The log has only the cancel of a name, and none of its rows. So the takeover closes nothing, and has no row to compare with.

**Tests,** all expected to fail: `a_payout_that_was_corrected_before_it_was_booked_pays_no_more` and the one after it in `crates/wallet/src/payout/edit_tests.rs`,
and `nor_does_the_takeover_of_a_payout_that_was_never_booked` in `crates/wallet/tests/wallet/requests.rs`.
