# long-payout-id-cannot-be-cancelled-elsewhere

**Found by** an independent tester (a model) of clients' records.

**How it showed.** `cancel` refused an `--id` of 150 bytes at a copy that had not synced, and said that nothing was paid.

**Cause.** It took a long name only if its own store had the booking.

**Fix.** It takes any name that a payout can have, as the library does. A pasted request is still refused.

**Test.** `a_long_name_is_cancelled_at_a_copy_that_has_not_read_its_booking` in `crates/thistle/tests/commands/payout_answers.rs`.

**Cost.** None.
