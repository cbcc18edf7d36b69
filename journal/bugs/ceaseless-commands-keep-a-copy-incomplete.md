# Ceaseless commands keep another copy incomplete (open)

**Found by** a reviewer (a model), as the cost of [a fix](complete-balance-below-all-the-wallet-ever-had.md). Release 0.5.0 answered `complete` here, at times wrongly.

**How it shows.** A wallet is paid without a pause, and one copy that is not served, or runs 0.5.0, pays without a pause. Another copy's sync is complete less than half of the time. A pause in either ends it.

**Cause.** Income is in the inboxes and spending in the log. No reader can order the two while both keep changing, and such a payer does not order them either.

**What was tried.** To let the answer stand after 4 rounds gave balances that were too low.
To have every command list its inboxes before it pays passed the test below. But each payment then took a round trip more, which failed 5 tests of `round_trips.rs`, and a payer on 0.5.0 gives no such help. It was taken back.

Rounds that [wait for no credit](../income-afterwards.md) find more gaps, but a sync must still fetch each new note before it reads the log.

**Test.** `a_sync_is_often_complete_beside_such_a_payer`, in `crates/wallet/tests/wallet/busy_copies.rs`, is expected to fail.
