# A payment from before `since` is called a twin (open)

**Found by** an independent tester (a model). Release 0.7.0 pays here.

**How it shows.** After a payout of 3,000 rows, a payment equal to one of them gets 409 `twin`, although its `since` is the last `sent` event. Nothing is paid, and `beside` passes it.

**Cause.** A key covers only the transactions that had ended when its own was decided. Those that overlap are listed in either order, and a key does not say at which copy it was read.

**Why it is open.** To trust the asked copy's order brings back [a twin that is paid](twin-before-a-since-from-another-copy.md). A fix needs a `since` that names its copy, or one order of the history at all copies.

**Test.** `the_last_key_that_a_copy_lists_covers_the_payments_that_overlapped_with_it`, in `crates/wallet/tests/wallet/twins.rs`, is expected to fail.
