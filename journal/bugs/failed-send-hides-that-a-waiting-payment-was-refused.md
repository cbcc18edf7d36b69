# failed-send-hides-that-a-waiting-payment-was-refused

**Found by** an independent tester (a model) of wallets.

**How it showed.** A `send` that failed printed no `NOT PAID` for a waiting payment that it had woken.

**Cause.** Only the path of success told of those.

**Fix.** `send` tells of them however it ends. That look no longer wakes any order.

**Test.** `a_send_that_fails_tells_of_a_waiting_payment_that_was_refused` in `crates/thistle/tests/commands/one_rule.rs`.

**Cost.** None.

**Not done.** Moving this to the commands' shared exit: `payout` and `cancel` tell of their own orders in other words, so each command still says which to leave out.
