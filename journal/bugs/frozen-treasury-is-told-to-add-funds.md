# frozen-treasury-is-told-to-add-funds

**Found by** an independent tester (a model) of payouts.

**How it showed.** With all its coins in a stalled cell, a payout said that the wallet had 0, and to add funds.

**Cause.** The run, the dry run and the library each had their own check of funds, and none looked at frozen money.

**Fix.** One check, in `payout/funds.rs`, which names it.

**Test.** `a_run_that_needs_frozen_money_says_so` in `crates/wallet/tests/wallet/refused_payouts.rs`.

**Cost.** None.
