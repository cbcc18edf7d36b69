# The last balance stays incomplete after another copy pays (partly open)

**Found by** a reviewer (a model) of changed tests. Two had been eased to fit [a fix](balance-after-a-sync-is-too-low.md).

**How it showed.** Once a copy had read another's payment, `Wallet::balance` was incomplete until its inboxes were next listed. An idle online wallet did that every 10 minutes. A checked balance and a sync's report were complete.

**Cause.** Income may have come before that payment, and nothing prompted a listing.

**Fix.** An online wallet now looks for that income by itself, after 0.1 s. It does not take the payment as cause for a whole search, which would take the payer's turn at the log.

**Test.** `a_server_does_not_wait_behind_another_copys_killed_payout` has its old assertion again.

**Cost.** Up to one listing of all inboxes for each payment of another copy that a server reads. While each look brings more, the pauses grow to 30 s.

**Still open.** If another copy pays during each round of a sync, the report is complete and the last balance is not.
A sync must end with the log, since the payer may have moved a note there, and [ending with a listing](complete-balance-below-all-the-wallet-ever-had.md) gave a wrong answer. That reading brings a payment which is newer than the listing.
All replies are the same whether or not income came between the two. So the books cannot be called complete. It would take a second kind of reading, which folds no payment, and that was not built.

`the_balance_is_still_complete_after_such_a_sync`, in `crates/wallet/tests/wallet/busy_copies.rs`, is expected to fail.
