# Repeats of a cancelled payment kept a batch from being paid

**Found by** an independent tester (a model) of the fixes to payouts.

**How it showed.** A client repeated a cancelled payment with no pause. A payout with the same request timed out.

**Cause.** [A payment holds such batches back](refused-send-stops-a-payout.md) while it lives, and did so even if its id was known to be closed.

**Fix.** Only an order that the log admits holds them.

**Test.** `nor_do_its_ceaseless_repeats_hold_the_batch_up` in `crates/wallet/tests/wallet/requests.rs`.

**Cost.** One read for each order.
