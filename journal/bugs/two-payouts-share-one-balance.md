# two-payouts-share-one-balance

**Found by** an independent tester (a model) of payouts.

**How it showed.** A server with 100 tokens was paying a payout of 60, and accepted one of 50. The first ran out of money.

**Cause.** The check of funds did not know the batches that another run had yet to propose.

**Fix.** From its own check until it ends, a run lists its batches, and other runs in that process leave their money alone. Single payments and other copies can still take it.

**Test.** `a_run_leaves_its_money_to_another_for_as_long_as_that_lasts` in `crates/wallet/tests/wallet/refused_payouts.rs`.

**Cost.** No message or write.
