# other-copy-calls-a-refusal-cancelled

**Open.**

**Found by** reading, during the fixes to refused ids.

**How it shows.** One server refuses a payment as `insufficient_funds`. Another copy answers its repeat with `cancelled`, though nobody cancelled it. Both rightly say that it is not paid.

**Cause.** The log holds no reasons. Only the store of the copy that refused has one.

**Test.** `a_copy_that_did_not_give_a_refusal_does_not_call_it_a_cancel` in `lab/thistle-lab/tests/shop/fates.rs`, expected to fail.

**Not tried.** An attachment with the reason. A new kind of record would stop copies of 0.5.0.
