# A rescue meets homes that return

**Found by** an independent tester (a model). Neither fault was released.

**How it showed.**

1. A rescue reported an order as one that the folder would never pay. Its intent and its coin lay in a frozen home. When that returned, the repeat that the report advises paid the order, which its owner may have paid anew.
2. A rescue had folded an intent that lost, and its sweeps were signed but not announced. When the homes returned with the winner, each repeat failed as contradicted. The words could not help, since they were told that no rescue was needed. So the new wallet never heard of its coins.

**Cause.** Each repeat reads the log again. Only the coins that were swept were kept from its later entries, and a contradiction was an error as in a working wallet.

**Fix.** The folder closed each id that it reported as dropped, in its own books. It now [finishes no intent that nothing has signed](backup-calls-a-paid-order-dropped.md) instead. A contradiction marks the folder as outdated, and the rescue goes on.

**Tests.** `an_order_that_is_reported_as_dropped_is_not_paid_when_the_homes_return` and `a_rescue_goes_on_when_homes_return_with_another_log` in `crates/wallet/tests/wallet/rescues/mod.rs`.
