# request-retyped-with-id-pays-twice

**Found by** an independent tester (a model) of payments.

**How it showed.** `send REQUEST` timed out, and the same with an `--id` paid both.

**Cause.** Only a minted id was taken for the twin of a given one.

**Fix.** So is the id of an untold request with the same address, amount and memo.

**Test.** `a_request_that_waits_is_not_paid_again_under_an_id` in `crates/thistle/tests/commands/untold.rs`.

**Cost.** None.
