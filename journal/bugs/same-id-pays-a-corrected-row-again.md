# same-id-pays-a-corrected-row-again

**Found by** an independent tester (a model) of payouts.

**How it showed.** A paid row's address and amount were corrected, and the same `--id` paid it again.

**Cause.** A new row was matched to a missing one only by address or by amount.

**Fix.** No row is added while a booked one is missing. See [counting rows](../counting-rows.md).

**Test.** `under_one_id_no_row_is_added_while_a_booked_one_is_missing` and the property test in `crates/wallet/src/payout/edit_tests.rs`.

**Cost.** Late rows must be added to the whole file, or get an `--id` of their own.
