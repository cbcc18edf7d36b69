# payout-outlasts-timeout

**Found by** an independent tester (a model) of payouts.

**How it showed.** A large payout ran well past `--timeout`, and exited 0 with its payees not archived.

**Cause.** Each batch got the time that was left when the first began. The archive then got none.

**Fix.** Each wait gets the time that is left. A run that has paid every row by then gives the archive one more second, and exits 1 if that is not enough.

**Test.** `a_payout_that_succeeds_under_a_timeout_has_archived_its_payees` in `crates/thistle/tests/commands/interrupted_payouts.rs`. It shows the bug only where 20,000 rows take over three seconds.

**Cost.** A payout that needs longer than `--timeout` must be run again.
