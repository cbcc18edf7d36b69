# A payment from before `since` is called a twin (open)

**Found by** an independent tester (a model). Release 0.7.0 pays here.

**How it shows.** After a payout of 3,000 rows, a payment equal to one of them gets 409 `twin`, although its `since` is the last `sent` event. Nothing is paid, and `beside` passes it.

**Cause.** A key covers only the transactions that had ended when its own was decided. Those that overlap are listed in either order, and a key does not say at which copy it was read.

**Why it is open.** To trust the asked copy's order brings back [a twin that is paid](twin-before-a-since-from-another-copy.md). A fix needs a `since` that names its copy, or one order of the history at all copies.

**No rule of the asked copy's can mend it.** Payments `a` and `b` overlap, and this copy lists `a` first. In one world the person read both here. In another they read a watch-only copy, which found `b` final first and has yet to list `a`.
That copy leaves no trace, so the request and all that this copy can read are equal in both, and it must pay only in the first. It refuses, which pays nothing twice.

| Way out | Why not |
|---|---|
| Trust the order if this copy made both | The second world is such a case |
| List payments in the log's order everywhere | One that waits for a stalled cell would keep all later ones out of the history, though they are final |
| Take a history's cursor as `since`, whose digest proves the order | Sound, but it is a new form of request, and does nothing for a program that sends a key |

**Test.** `the_last_key_that_a_copy_lists_covers_the_payments_that_overlapped_with_it`, in `crates/wallet/tests/wallet/twins.rs`, is expected to fail.

**Review.** An independent tester (a model) read this argument. It holds only while `since` is a key. A cursor, as weighed above, would be a fix, and is left to try.
