# A complete balance lacked a payment that was never made

**Found by** an independent tester (a model) of clients' records.

**How it showed.** A server proposed an order during a look, and a cancel at another copy won. A wallet of 1,000 showed a complete 900. The outside check had met this, and its rule `true_balances` had been loosened to allow it.

**Cause.** The balance took an intent off as soon as it was proposed.

**Fix.** All coins of an undecided payment are `pending`. `true_balances` is as strict as it was before.

**Test.** `a_payment_that_the_log_may_yet_refuse_is_still_in_the_balance`, in `crates/wallet/tests/wallet/moments.rs`.

**Cost.** None.
