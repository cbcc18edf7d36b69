# A second correction in one month is refused

**Fixed** in 0.7.0, by [payouts as objects](../payouts-as-objects.md). An amendment names its payout, so nothing guesses which one it means.

**Test.** `an_amendment_changes_only_its_own_month_however_often_earlier_ones_were_amended` in `crates/wallet/tests/wallet/amendments.rs`.

**Cost.** None.

## Up to 0.6.0

The code and the tests that follow are gone.

**Found by** an independent tester (a model) of the fixes to payouts.

**How it showed.** March is corrected. `2027-03-late`, to somebody else but with the same memo, is killed and corrected too. That is refused, as perhaps meant for `2027-03-fix`. `--again` pays it.

**Cause.** It is the cost of [a fix](takeover-closes-another-month-and-pays-again.md), for which a shared memo is enough.

**Considered,** and not tried: no doubt if each row keeps a closed row's address, and the finished payout has none of those. But a late correction of March's address, to one that the unfinished payout owes, looks the same, and would pay twice.

**Test.** `a_second_payout_of_a_month_is_corrected_too` in `crates/wallet/src/payout/edit_tests.rs`, expected to fail.
