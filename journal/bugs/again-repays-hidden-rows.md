# again-repays-hidden-rows

**Found by** an independent tester (a model) of fixes. **Open.**

**How it shows.** A payout finishes, perhaps with a late row in a second run. Its folder is lost, and a cell stalls with the pages of a booking and of the record of its payment.
A restored copy runs the same `--id` with one more late row, and `--ignore-unfinished` if it is told to. Earlier rows are paid a second time, in some runs with no refusal first.

| The tester's runs | Paid twice |
|---|---|
| With `--again`, which a payroll that is not named by its month passes each time | 2 of 45, 4 of 80, 7 of 70. Before the latest fixes, 10 of 80. |
| The same with no stall | 0 of 40 |
| Without `--again`, about a quarter of the space stalled | 1 of 90, 0 of 110, 3 of 110. A first run, 0 of 110, did not sync the payers afterwards. |

**Cause.** There are three.

1. In `check` (`crates/wallet-cli/src/payout/repeats.rs`), `--again` waives both guards for payments whose payees are hidden, even where the history shows the amount.
2. A late row's batch is numbered from 0 and is short, so `is_whole_file` takes it for another payout's whole file. With `--again`, a row that the history shows by name is then paid again.
3. `register_end` (`crates/wallet/src/register.rs`) counts only unread places after the last readable booking. If that is the payout's own late row, its hidden first booking is not suspected, and the first rows count as new. This needs no `--again`.

**Fix.** None was tried. For 3, refuse new rows under a booked `--id` if an unread place comes before its first readable booking, unless that booking's digest shows it to be a whole first file.
For 2, test a nameless batch's digest against the file's rows and `--id`, or number late batches on from the earlier ones. For 1, give the two guards an option of their own, which no payroll passes by habit.

**Test.** In `crates/wallet-cli/src/payout/tests.rs`, one for each cause, all expected to fail: `again_pays_no_row_twice_whose_booking_and_record_are_hidden`,
`again_does_not_take_a_hidden_late_row_for_another_payout` and `a_readable_late_row_does_not_make_the_hidden_first_rows_new`. They set by hand what the restored copy knows, so none runs `register_end`.
