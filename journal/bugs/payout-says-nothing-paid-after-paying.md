# payout-says-nothing-paid-after-paying

**Found by** an independent tester (a model) of clients.

**How it showed.** A run paid 500 rows, and ended with "Nothing was paid", since another batch was cancelled.

**Cause.** The run quoted one batch's error as its own.

**Fix.** The message speaks of some rows, or of one batch.

**Test.** `the_refusal_of_one_batch_is_not_told_as_that_of_the_run` in `crates/thistle/tests/commands/interrupted_payouts.rs`.

**Cost.** None. Rows that were waiting still count as `already_paid`, since another copy may be the one that paid them. The manual now says so.
