# A payout took a cancelled `send` for the payment of its request

**Found by** an independent tester (a model) of payouts. No release had it.

**How it showed.** A `send` of a request timed out, and was cancelled at another copy. In the first folder every run of a payout with that request said that it had a payment of its own.

**Cause.** Each stored order counted as under way. The refused run woke none, so this one never ended.

**Fix.** An order counts only while the log admits it, or has its intent.

**Test.** `nor_is_one_that_another_copy_has_cancelled_taken_for_its_payment` in `crates/wallet/tests/wallet/requests.rs`.

**Cost.** A few reads for each waiting order.
