# cancelled-payout-pays-expired-request

**Found by** an independent tester (a model) of clients' records.

**How it showed.** A cancelled payout was run again, and paid a request that had expired since.

**Cause.** Only rows with no booking were checked.

**Fix.** So are the unpaid rows of a cancelled payout, and of a refused batch.

**Test.** `a_cancelled_payout_pays_no_request_that_has_expired_since` in `crates/wallet/src/payout/edit_tests.rs`.

**Cost.** Its other rows then need a takeover.
