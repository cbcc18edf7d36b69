# `check-proof --to` refused a request from a results file

**Found by** an independent tester (a model) of the fixes to payouts.

**How it showed.** A script for 0.5.0 passes each row's `address` to `check-proof --to`. For a row that was a request, that exited 2.

**Cause.** The cell [now keeps the request](results-file-forgets-requests.md), or a file that is cut from the results would pay it twice.

**Fix.** `--to` takes a request, as `send` does. The payment must then have the request's amount and memo too, or a proof for one invoice would pass for another. Its expiry does not count.

**Test.** `a_proof_is_checked_against_the_request_that_the_results_have` in `crates/thistle/tests/commands/payout_answers.rs`.

**Considered.** A separate column would outlive a correction of the address beside it.
