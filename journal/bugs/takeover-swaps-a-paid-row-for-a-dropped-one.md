# takeover-swaps-a-paid-row-for-a-dropped-one

**Found by** a reviewer (a model), by reading.

**How it showed.** A run or a dry run, at any copy, had shown a row as paid. A takeover had that row with another address and another amount or memo, and lacked
one unpaid row. It had as many rows as it closed, so it paid. The manual says to leave paid rows out, and not both to drop and to correct.

**Cause.** Rows have no identity, and a correction could change every cell.

**Fix.** Beside paid rows, each closed row crosses off one row with its address and memo. So the money goes to somebody whom the payout still owed.
It may instead cross off one with its amount and memo, if no paid row has either. Any row that is left is refused. This [counts](../counting-rows.md) too, and replaces two rules.

**Tried before.** A row could keep just its amount. But say that Ann's 5 tokens are paid, Bob's 5 are not, and the takeover's one row is a new deposit request for 5.
The file, the options and the log are the same bytes whether it is Ann's or Bob's. Both were paid, and now both are refused.

**Tests.** `a_row_that_was_shown_as_paid_cannot_be_corrected_in_the_place_of_an_unpaid_one` and the two after it, in `crates/wallet/src/payout/edit_tests.rs`.

**Cost.** Beside paid rows, a true correction of a memo is refused, and so are most of an address. The takeover drops that row, and a file of its own pays it. Or `--again` does.
