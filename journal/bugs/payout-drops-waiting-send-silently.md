# payout-drops-waiting-send-silently

**Found by** an independent tester (a model) of payouts.

**How it showed.** A payout went on with a waiting `send`, which was refused, and did not say so.

**Cause.** Only `send` and `sync` told of such refusals.

**Fix.** A payout tells of them too, whether it succeeds or not.

**Test.** `a_payout_tells_of_a_waiting_send_that_it_has_had_refused` in `crates/thistle/tests/commands/interrupted_payouts.rs`.

**Cost.** None.
