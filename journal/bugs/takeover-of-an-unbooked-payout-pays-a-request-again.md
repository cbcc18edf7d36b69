# The takeover of a payout that was never booked pays a sent request

**Fixed** in 0.7.0, by [payouts as objects](../payouts-as-objects.md). A correction keeps the id, and is refused for any address that was paid since that id's cancel. A listing also keeps its requests now.

**Test.** `a_payout_that_was_cancelled_unbooked_pays_no_plain_row_that_was_sent_since` in `crates/wallet/tests/wallet/request_rows.rs`.

**Cost.** Any payment to such an address since the cancel makes `--again` necessary. A bare row under a new id names no request, and is paid, as it was without `--ignore-unfinished`.

## Up to 0.6.0

The code and the tests that follow are gone.

**Found by** an independent tester (a model) of the fixes to payouts.

**How it showed.** A payout timed out before its booking, and was cancelled. `send` paid one of its requests, and the takeover from the JSON listing paid it again.

**Cause.** Plain rows were doubted only beside a booking with their terms.

**Fix.** If an unbooked name of the file's month is cancelled, a takeover doubts each row that has been paid under a request's id. The rest needs a record of the requests of a file that was never booked.

**Tests.** `nor_does_the_takeover_of_a_payout_that_was_never_booked` in `crates/wallet/tests/wallet/requests.rs`. The one after it is expected to fail.
