# repeat-after-expiry-cancels-the-waiting-payment

**Found by** an independent tester (a model) of wallets.

**How it showed.** A `send` that was repeated after its request had expired ended the order that it was meant to finish.

**Cause.** The command had a copy of the library's rule, without its exception.

**Fix.** The wallet refuses an expired request at the one place where it would store a new order. Both copies are gone.

**Test.** `a_repeat_after_its_request_has_expired_finishes_the_waiting_order` in `crates/thistle/tests/commands/one_rule.rs`.

**Cost.** None.
