# claim-without-booking-skips-rows

**Found by** an independent tester (a model) of fixes. No release had it.

**How it showed.** A payout was killed before it booked, a cell stalled, and the file got a late row. The refusal said to pay only the new rows under a new `--id`. That exited 0, and nothing named the first rows, which were unpaid: in 11 of 21 wallets.

**Cause.** A file [claims its name](again-repays-hidden-rows.md) before it books. The advice took a claim for a payout that was booked.

**Fix.** The refusal is right, since that booking may be hidden. It and the manual now say that the earlier file may have paid nothing, and must be run as it was. That comes first, since the new rows may need `--ignore-unfinished`, which could end it. So does the refusal for a name whose slots are stalled.

**Test.** `a_late_row_whose_booking_is_hidden_is_not_changed_under_its_id` in `crates/wallet-cli/src/payout/tests.rs` requires the advice.

**Cost.** A user who no longer has the earlier file's rows must wait for the cell.
