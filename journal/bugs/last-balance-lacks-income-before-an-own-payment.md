# The last balance lacks income that came before the wallet's own payment

**Found by** a reviewer (a model) of [a fix](balance-after-a-sync-is-too-low.md), as a lead, and shown on the virtual network.

**How it showed.** A wallet of 1,000 is paid 100, and pays 100 before it has heard of that. The library's `Wallet::balance` then gives a complete 900, which the wallet never had.
It is the last look less the payment, and too low by no more than the unseen income. Commands, the API, the page and the handle of `thistle-embed` call only a checked balance or a sync's report complete, and those are right.

**Cause.** Only another copy's payment makes that balance incomplete.

**What was tried first.** Deleting the exception is one line. But an online wallet must then list all its inboxes after each of its own payments, which [slows them](many-addresses-slow-every-payment.md), or be incomplete until it does.
And the tests require a complete balance after a payment: 4 of the 57 that were run failed, all in `Town::drain`, which is called in some 75 places. So it was taken back.
Ending the exception only for wallets that are offline would cost no traffic, and leave those that miss a push. That was not tried.

**Fix.** `Wallet::balance` returns a `LastBalance`, which has no `complete`. Only a look that begins after the question can know that, and even an online wallet can miss a push.
So `checked_balance` and a sync's report alone have it. The counts that kept the old flag are deleted, and so is the search that an idle wallet made to restore it. `Wallet::was_up_to_date` says whether the last search left anything open, and nothing of amounts.

**Cost.** Programs that read `balance().complete` in `thistle-wallet` itself no longer compile. Those that use the handle, the API or commands see no change.

**Test.** `a_complete_balance_has_the_income_that_came_before_its_own_payment`, in `crates/wallet/tests/wallet/busy_copies.rs`. It was expected to fail, and would have done so with any wrong amount. It now names each amount.
