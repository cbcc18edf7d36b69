# takeover-swaps-a-paid-row-for-a-dropped-one

**Open.** **Found by** a reviewer (a model), by reading.

**How it shows.** A run or a dry run, at any copy, has shown a row as paid. A takeover has that row with another address and another amount or memo, and lacks
one unpaid row. It has as many rows as it closes, so it pays. The manual says to leave paid rows out, and not both to drop and to correct.

**Cause.** The file cannot be told from one that corrects every cell of the unpaid row. Rows have no identity.

**Tried.** A row that keeps its amount and memo is refused, as in 0.5.0. [Counting rows](../counting-rows.md) had dropped that refusal, and a test had been weakened to match. Both are back: a match may refuse a row, but never lets one through.
A fix needs a column that names each row.

**Test.** `a_row_that_was_shown_as_paid_cannot_be_corrected_in_the_place_of_an_unpaid_one` in `crates/wallet/src/payout/edit_tests.rs`, which is expected to fail.
