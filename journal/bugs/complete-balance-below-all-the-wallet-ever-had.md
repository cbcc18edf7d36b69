# A complete balance was below all that the wallet ever had (open in part)

**Found by** an independent tester (a model) that recorded clients.

**How it showed.** A wallet of 1,000 was paid 100, and only then paid 100 back. Another copy, which was asked meanwhile, showed a complete 900.

**Cause.** Income was as of the listing, and spending as of a later reading of the log.

**Fix.** A sync or a look that has learnt of spending lists the inboxes again, and reads the log again if that brings income. Once either has no news, the sum is of one moment.

**Test.** `a_complete_balance_has_the_income_that_came_before_its_spending`, in `crates/wallet/tests/wallet/busy_copies.rs`.

**Cost.** A round trip whenever money went out during the call, and up to 4 rounds of a few each while it also comes in.

**What is left.** If every round has news of both kinds, no reader can tell in which order they came, since nothing orders the inboxes against the log. Saying incomplete then would fail every sync beside a busy shop.
So after 4 rounds, or when a balance's time is nearly up, the answer stands. It is not too high, and has all that was final before the call, but can lack the last round's income. `so_it_has_while_trade_never_pauses` is expected to fail.
