# A run that was killed at its booking forgot its requests

**Found by** an independent tester (a model) of the fixes to payouts. Release 0.5.0 has it too.

**How it showed.** A run was killed while its booking was on the way. `send` paid one of its requests, and a repeat from the JSON listing, in the same folder, paid it again.

**Cause.** A run noted its requests only once they were booked.

**Fix.** It notes them first, which costs a file with requests one more flush. A note counts only once its batch is booked. [Other cases](repeat-from-a-listing-pays-a-request-again.md) are open.

**Test.** `a_run_that_is_killed_at_its_booking_has_noted_its_requests` in `crates/wallet/tests/wallet/requests.rs`.
