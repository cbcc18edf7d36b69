# A `send` with no id could choose one in a stalled cell

**Found by** a chance failure of `untold::send_says_that_a_stalled_cell_may_hide_more_money`.

**How it showed.** `send` said that its id was in a stalled cell. Such an order cannot be cancelled until the cell reopens.

**Cause.** An id whose Prepare was silent for 2 s was used unless its cell was listed, and a cell is listed only a while after it stalls.

**Fix.** While a Prepare is silent, up to 5 other ids are tried within the same 2 s. The first that is answered is used.

**Test.** `stale_payers::a_minted_id_keeps_clear_of_a_stalled_cell_that_is_not_listed_yet` in `crates/wallet`.

**Cost.** On a link whose round trip is over a third of a second, a few Prepares in vain.
