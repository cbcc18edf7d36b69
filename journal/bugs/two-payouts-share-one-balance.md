# two-payouts-share-one-balance

**Found by** an independent tester (a model) of payouts.

**How it showed.** A server with 100 tokens was paying a payout of 60, and accepted one of 50. The first ran out of money.

**Cause.** The check of funds did not know the batches that another run had yet to propose.

**Fix.** From its own check until it ends, a run lists its batches, and other runs in that process leave their money alone. Single payments and other copies can still take it.

**Test.** `a_run_leaves_its_money_to_another_for_as_long_as_that_lasts` in `crates/wallet/tests/wallet/refused_payouts.rs`.

**Cost.** No message or write.

**Open after a restart.** A tester of the fix restarted the server in the middle. It then has no run, accepted the second payout, and the first stopped at 6,500 of 8,000 rows. No fix was tried. The waiting batches should count, and perhaps the booked ones of every payout that is not stopped.
`a_restarted_server_leaves_its_money_to_the_payout_that_it_was_paying` is expected to fail.
