# results-file-forgets-requests

**Found by** an independent tester (a model) of payouts.

**How it showed.** A takeover was cut from `--dry-run --results`. It paid a request that `send` had paid.

**Cause.** The results had only a row's address, so the row was no request any more, and had no expiry.

**Fix.** The file's `address` cell has the request, if that has an amount or an expiry.

**Test.** `a_file_that_is_cut_from_the_results_still_has_its_requests` in `crates/thistle/tests/commands/payout_answers.rs`.

**Cost.** A program that reads that cell may find a request. In JSON, `address` stays an address.
