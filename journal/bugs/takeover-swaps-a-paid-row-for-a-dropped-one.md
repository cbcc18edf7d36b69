# takeover-swaps-a-paid-row-for-a-dropped-one

**Open** where the file is also a true correction. **Found by** a reviewer (a model), by reading.

**How it showed.** A run or a dry run, at any copy, had shown a row as paid. A takeover had that row with another address and another amount or memo, and lacked
one unpaid row. It had as many rows as it closed, so it paid. The manual says to leave paid rows out, and not both to drop and to correct.

**Cause.** Rows have no identity, and a correction could change every cell.

**Fix.** Beside paid rows, each closed row crosses off one row with its amount, or with its address and memo. Any row that is left is refused.
This [counts](../counting-rows.md) too, and lets nothing through that was refused before. A row that keeps only a paid row's amount and memo is refused, as in 0.5.0.

**What is left, and why no fix exists.** Ann's 5 tokens are paid, and Bob's 5 are not. The takeover's one row is a new deposit request for 5. If it is Bob's, the manual's steps must pay it.
If it is Ann's, it must be refused. The file, the options and the log are the same bytes in both cases. Only a column that names each row could tell, and neither old bookings nor users' sheets have one.

**Tests.** `a_row_that_was_shown_as_paid_cannot_be_corrected_in_the_place_of_an_unpaid_one` in `crates/wallet/src/payout/edit_tests.rs`.
`nor_if_it_then_reads_as_the_unpaid_rows_new_request` is expected to fail.

**Cost.** A row whose amount and recipient are both wrong is dropped by the takeover, and paid from a file of its own.
