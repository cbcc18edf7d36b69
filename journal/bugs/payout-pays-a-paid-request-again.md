# payout-pays-a-paid-request-again

This is about a row after a `send`. A `send` after a row has [another fix](request-paid-with-an-id-is-paid-again-without.md).

**Found by** an independent tester (a model) of payouts.

**How it showed.** An invoice that `send` had paid stayed in the month's sheet, and was paid again.

**Cause.** A row kept only the address, memo and expiry of its request, and was compared only with other payouts.

**Fix.** An unpaid row that is a request with an amount is refused if a single payment, under any id, has paid those terms or waits here to pay them, or if
it is on two rows. `--again` pays it, and so does the month after one that has.

**Test.** `a_row_pays_a_request_a_second_time_only_with_leave` in `crates/thistle/tests/commands/payout_answers.rs`.

**Cost.** A file with such requests reads the history from disk at each check.

**What is left.** A `send` at another copy that is decided after the run's last check is not seen. The fold would have to judge that, and old logs would change their meaning.
