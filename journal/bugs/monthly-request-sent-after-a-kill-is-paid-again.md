# monthly-request-sent-after-a-kill-is-paid-again

**Found by** an independent tester (a model) of payouts.

**How it showed.** March's payout was killed after it had paid the rent. Another copy sent April's rent early, and April's row then paid it too.

**Cause.** A send counted as March's if the history had it before March's batch. But the history has payments in the order in which they end.

**Fix.** A copy notes how long its history is when it folds a batch's intent. Any send that ends after that counts as sent since. A batch that 0.5.0 folded keeps its place in the history.

**Test.** `a_request_that_is_sent_before_last_months_batch_has_ended_counts_as_sent_since` in `crates/wallet/tests/wallet/requests.rs`.

**Cost.** A row in the store for each batch. A send that was still under way when March was decided makes April's row need `--again`.
