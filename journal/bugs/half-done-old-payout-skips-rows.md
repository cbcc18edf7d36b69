# half-done-old-payout-skips-rows

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** 0.2.0 was killed in April's payroll. After the upgrade the same command called all rows paid, since March had had the same `--id`, or none.

**Cause.** To 0.2.0 each file was a payout of its own, but April was taken to continue March.

**Fix.** A file that is begun, by the marker or by any batch, continues no other file of 0.2.0, and is compared only with those that came after it. The marker stays until the payout ends. If a stalled cell hides a page, the two cannot be told apart, and the run is refused.

**Test.** `a_payout_that_0_2_0_began_is_not_taken_for_the_one_before_it`, `the_marker_alone_shows_that_0_2_0_began_a_file` and `what_0_2_0_paid_after_it_began_a_file_is_not_paid_again` in `crates/wallet-cli/src/payout/tests.rs`.

**Cost.** The marker has no date. A file that it marks, and that has paid nothing, counts as younger than all of 0.2.0's payouts.

## Without the marker

An independent tester (a model) of upgrades ran such a file again from a restored wallet, which has no marker. It paid 1 of 1,101 rows, with exit 0. If no batch was paid, the network holds nothing of the run,
so that copy sees exactly what it sees when a late row is added to the earlier file. Paying every row would pay that case twice.

**Fix.** Both are refused: a file that is not begun may not count rows of another file of 0.2.0 as its own. The refusal gives the way on for each case.

**Test.** `a_copy_without_the_marker_skips_no_row_of_a_file_that_0_2_0_may_have_begun`, in the same file.

**Cost.** A late row for a payout of 0.2.0, or for one whose booking is hidden, goes in a file of its own.
