# running-payout-pays-after-cancel

**Found by** an independent tester (a model) of orders.

**How it showed.** A payout was held up, and another copy cancelled one of its batches. The payout went on, and paid that batch.

**Cause.** The run asked again by itself when a batch was withdrawn, and followed any refusal that it had learnt since it began.

**Fix.** A run follows only a refusal that its copy knew before the command began, or the one that it made itself straight after that.

**Test.** `a_payout_that_began_before_a_cancel_does_not_pay_the_cancelled_batch` in `crates/thistle/tests/commands/interrupted_payouts.rs`.

**Cost.** A batch that another copy has had refused takes two runs: the first only learns of the refusal.
