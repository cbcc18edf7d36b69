# A correction of a finished payout closed another in its place, and paid again

**Fixed** in 0.7.0, by [payouts as objects](../payouts-as-objects.md). An amendment names its payout, and is refused if it changes a paid row.

**Test.** `an_amendment_changes_only_its_own_month_however_often_earlier_ones_were_amended` in `crates/wallet/tests/wallet/amendments.rs`.

**Cost.** A correction needs the whole file.

## Up to 0.6.0

The code and the tests that follow are gone.

**Found by** an independent tester (a model) of payouts. Release 0.5.0 has it too.

**How it showed.** March was cancelled, listed and corrected, and a retry finished it. April's run was interrupted. The correction closed April, and paid March again.

**Cause.** A takeover that closed rows only counted them, and did not look at finished payouts.

**Fix.** It looks at the last wholly paid payout that shares a cell with it, but for those of other months. Changed rows are refused if that was ever cancelled, or may have taken over from one that was.

**Tests.** `nor_if_another_unfinished_payout_has_as_many_rows` and `a_cancel_of_long_ago_stops_no_correction` in `crates/wallet/src/payout/edit_tests.rs`.

**Cost.** After a payout that was cancelled and then finished or taken over, a correction of the next one needs `--again`, unless their names are different months.

**Considered.** Looking at every payout that was ever cancelled. With names that are no months, one cancel would refuse all later corrections, and teach `--again`.
So a file that is kept until yet another payout of its month has paid those people still passes as the correction of an unfinished one with as many rows. Its dry run names what it closes.
That is **open**: `nor_once_yet_another_payout_has_paid_those_people` is expected to fail. It differs from `a_cancel_of_long_ago_stops_no_correction` only in what its user meant.
A tester of the fix showed that the later payout may be a single row, to somebody else, that shares an amount with the correction. That is [fixed](small-payout-hides-the-finished-month.md) if the closed payout is named for another month.
Refusing beside any finished payout, cancelled or not, would also stop the scripts that [pass the option in every run](../counting-rows.md).
