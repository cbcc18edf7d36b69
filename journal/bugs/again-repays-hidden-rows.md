# again-repays-hidden-rows

**Found by** an independent tester (a model) of fixes. **Fixed** in part in 0.4.0, and [wholly by the log](#the-rest).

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

**Fix.** One rule, which no option waives: while a place is unread, an `--id` books rows only from the one file that has used it. That file's rows always get the same ids, so they cannot pay twice.
The archive cannot show that an `--id` is unused, so each now has seven slots of its own (`crates/wallet/src/deeds.rs`). A file claims a majority before it books. A second file needs the whole archive, and first ends all claims.
A readable booking by another file refuses the run too, which settles cause 3 for 0.3.0 as well. A booking now also fails if a place has stalled since its plan was made.

Two unread places now ask for `--again` wherever they lie. Before, only those after the last readable booking counted, so a new `--id` could repeat a hidden payout with no option.

Three other rules were weighed. To refuse every `--id` beside an unread place brings back [restored-wallet-can-never-pay-out](restored-wallet-can-never-pay-out.md).
To refuse only beside a nameless payment proves nothing, since a stall can hide the coin too. Batch ids made from the name would not match those of 0.2.0 and 0.3.0.

**Tests.** `no_option_pays_a_row_again_under_its_id_while_its_booking_and_its_record_are_hidden` in `crates/thistle/tests/commands/stalled_payouts.rs` hides two real pages.
`a_payouts_name_belongs_to_one_file_before_during_and_after_a_stall` and `the_register_takes_no_page_that_was_planned_before_its_next_place_stalled` are in `crates/wallet/tests/wallet/unread_pages.rs`,
and `a_readable_late_row_does_not_make_the_hidden_first_rows_new` is in `crates/wallet-cli/src/payout/tests.rs`.
There, `a_late_row_whose_booking_is_hidden_is_not_changed_under_its_id` had required that an unlike late row is paid under its `--id`. It now requires a refusal, and pays the row under a new one.
The older guard that it had reached is now tested by `a_file_that_is_booked_in_part_books_no_row_that_may_be_a_hidden_late_one`.

**Cost.** Each `--id` leaves up to seven small slots for good, and takes two more round trips. Earlier releases never look at them. Beside any unread place, even an empty one, late rows need a new `--id`.
So does a file that was edited after a run claimed the name and was killed. Beside two unread places every new payout needs `--again`. An `--id` with four stalled slots books nothing.

## What 0.4.0 left

**Bookings of 0.3.0.** It claimed no names. If all its bookings of an `--id` are hidden, that looks unused, and causes 1 and 2 remain, with `--again`. The older guards stay for this case.
A restored copy then sees just what it would if another `--id` had paid the same rows, which `--again` must pay. So only a refusal of all payouts would be safe.
`again_pays_no_row_twice_whose_booking_and_record_are_hidden` and `again_does_not_take_a_hidden_late_row_for_another_payout`, in `crates/wallet-cli/src/payout/tests.rs`, were expected to fail.

**A race, found by reading and never seen on real processes.** One copy claims a name while the archive's next place is stalled. Before it books, the cell reopens, and a second copy books another file of that name in that place.
The first still takes the place for stalled, and books in the one after, before the second has written there. Neither has seen the other.
`two_files_of_one_name_do_not_book_unseen_by_each_other_as_a_cell_reopens`, in `crates/wallet/tests/wallet/unread_pages.rs`, was expected to fail.
No fix was tried. A second look at the claim would come after the booking, which any later run of that file pays, so it would also need a way to withdraw one.

## The rest

[Payouts are now booked in the wallet's log](../payouts-in-the-log.md), which no one stalled cell hides. A booking counts only if no other came between it and its checks, which ends the race. The names' slots are gone.
Beside an unread page of an earlier release no row is booked, whatever `--again` and `--ignore-unfinished` say. That is the refusal of all payouts which the last section found to be the only safe one.
It can now be afforded, since only pages from before the upgrade can be hidden, and their owner can waive them once.

**Tests.** `again_pays_no_row_twice_whose_booking_and_record_are_hidden` now passes on simulated nodes, in `crates/wallet/tests/wallet/old_wallets/payouts.rs`. So do
`no_option_books_a_row_beside_a_gap` and `of_two_bookings_that_saw_the_same_past_only_the_first_counts` in `crates/wallet/src/payout`, and
`no_option_pays_a_row_again_under_its_id_beside_a_stalled_home` and `beside_a_gap_no_cancel_says_unpaid_and_no_option_books_a_row_but_the_waiver` in `crates/thistle/tests/commands/stalled_payouts.rs`. They replace the others named above.
