# The balance after a sync was complete and too low

**Found by** a reviewer (a model) of [a fix](complete-balance-below-all-the-wallet-ever-had.md), whose test had stopped reading `Wallet::balance`.

**How it showed.** A wallet that never had under 1,000 traded without a pause. After a second copy's sync, `Wallet::balance` gave a complete 900. `send all` and `verify` relied on it.

**Cause.** A sync's last reading of the log can bring spending without the income before it. Only the sync's report left that out.

**Fix.** `Wallet::balance` is incomplete from such spending of another copy until the inboxes are next listed. Commands use the report's balance.
Exempting online wallets, whose income is pushed, failed: they showed a complete 900 too.

**Test.** `or_it_is_incomplete_beside_a_ceaseless_payer_that_is_offline`, in `crates/wallet/tests/wallet/busy_copies.rs`.

**Cost.** Beside a copy that never stops paying, only the report and `checked_balance` are complete, even if no income came. An online wallet that nobody asks lists its inboxes within 10 minutes.
