# The takeover of a payout that was never booked pays a sent request

**Open** if the request was sent under another id, or the payout's name is no month. Release 0.5.0 has it everywhere.

**Found by** an independent tester (a model) of the fixes to payouts.

**How it showed.** A payout timed out before its booking, and was cancelled. `send` paid one of its requests, and the takeover from the JSON listing paid it again.

**Cause.** Plain rows were doubted only beside a booking with their terms.

**Fix.** If an unbooked name of the file's month is cancelled, a takeover doubts each row that has been paid under a request's id. The rest needs a record of the requests of a file that was never booked.

**Tests.** `nor_does_the_takeover_of_a_payout_that_was_never_booked` in `crates/wallet/tests/wallet/requests.rs`. The one after it is expected to fail.
