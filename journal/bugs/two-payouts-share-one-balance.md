# two-payouts-share-one-balance

**Found by** an independent tester (a model) of payouts.

**How it showed.** A server with 100 tokens was paying a payout of 60, and accepted one of 50. The first ran out of money.

**Cause.** The check of funds did not know the batches that another run had yet to propose.

**Fix.** From its own check until it ends, a run lists its batches, and other runs in that process leave their money alone. Later single payments and other copies can still take it.

**Test.** `a_run_leaves_its_money_to_another_for_as_long_as_that_lasts` in `crates/wallet/tests/wallet/refused_payouts.rs`.

**Cost.** No message or write.

**After a restart** a server has no run. A tester of the fix had it accept the second payout, and the first stopped at 6,500 of 8,000 rows.
Waiting orders had counted only until the wallet woke. Now they always count, and so do the other batches of their payouts.
`a_restarted_server_leaves_its_money_to_the_payout_that_it_was_paying` and the test after it show that.

**Considered.** Counting every booked batch. A payout that was abandoned long ago, and that `history` does not show, would hold its money for ever.
So one with no run and no waiting batch holds none, and its repeat is refused before it pays if the money has gone.
