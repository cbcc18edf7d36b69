# A `submit` that nobody heard ended the doubt about its payout

**Found by** an independent tester (a model).

**How it showed.** A client gave up on `/v1/plans/submit`, and the server paid the plan. A corrected file under a new id then met no warning, and paid the payee again.

**Cause.** `submit` logged that the payout had been reported, whether or not anybody waited. So did a dry run in the library.

**Fix.** Both note that only for a caller who still waits, and as their last step. The command notes it after it has printed.

**Test.** In `crates/thistle/tests/commands/signing.rs`, `a_submit_that_nobody_awaits_leaves_its_payout_in_doubt`. The dry run's side has no test, since it seldom waits.

**Cost.** None.
