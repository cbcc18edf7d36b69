# `cancel --for-good` denied the rows of earlier releases

**Fixed** before 0.7.0 was released. **Found by** an independent tester (a model) of payouts.

**How it showed.** The real 0.2.0 was killed after 1,000 of 9,000 rows. `cancel --for-good` exited 0, and said that 0 rows were paid.
Reading showed a sibling. If a stalled cell hides a booking of 0.4.0, the command says that no copy will pay its rows. Once the cell reopens they become items, and a repeat pays them.
Its test showed a third. Unless some copy had looked at the old slots, it counted an unpaid payout of 0.4.0 as committed, and dropped nothing.

**Cause.** The command counted only items, and did not wait for the answer of its own cancel, which knows of all three cases.

**Fix.** It looks at the old slots, ends the payout, and then fails as a plain `cancel` does.

**Cost.** Beside such a cell it exits 1, and must be repeated once the cell has reopened.

**Tests.** `an_end_beside_a_hidden_booking_is_not_whole_until_it_is_repeated_with_the_cell_open`, and on the real program `a_payout_of_0_2_0_that_has_been_finished_is_too_late_to_cancel_and_holds_up_no_other` and `beside_a_gap_no_cancel_says_unpaid_and_no_option_books_a_row_but_the_waiver`.
