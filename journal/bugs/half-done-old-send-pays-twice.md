# half-done-old-send-pays-twice

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** A `send` with no id was killed under 0.2.0. Its repeat after the upgrade paid twice.

**Cause.** 0.2.0 stored only the proposed transaction, which is no order, so the guard against repeats missed it.

**Fix.** `send` also looks among the unfinished transactions for a payment with no id, and refuses an equal one until `sync` has finished it.

**Test.** `a_send_that_0_2_0_left_half_done_is_paid_once` in `crates/thistle/tests/commands/upgrade.rs`, on a store that 0.2.0 left.

**Cost.** None. Such a payment has no id to cancel.
