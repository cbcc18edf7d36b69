# The last balance stays incomplete after another copy pays

**Found by** a reviewer (a model) of changed tests. Two had been eased to fit [a fix](balance-after-a-sync-is-too-low.md).

**How it showed.** Once a copy has read another's payment, `Wallet::balance` is incomplete until its inboxes are next listed. An idle online wallet does that every 10 minutes. A checked balance and a sync's report are complete.

**Cause.** Income may have come before that payment, and nothing prompts a listing.

**What was tried first.** An online wallet got one more task, which called `has_all_receipts` while its books were out of order, with the pauses of `stay_up_to_date`. The test of a server then passed, as did the wallet's other tests.
It was taken out, since it came too late to be tried under load. It costs up to a listing of all inboxes for each payment of another copy, which needs measuring with two paying servers and many addresses.
To take the payment as cause for doubt is shorter, but a whole search takes the payer's turn at the log. The earlier fix stays, since a wrong `complete` was worse.

That does not help a sync during each round of which another copy pays. A sync must end with the log, since [ending with a listing](complete-balance-below-all-the-wallet-ever-had.md) gave a wrong answer.
That reading brings a payment which is newer than the listing, and all replies are the same whether or not income came between the two. It would take a second kind of reading, which folds no payment.

**Fix.** The flag could be neither kept true nor trusted, so [it is deleted](last-balance-lacks-income-before-an-own-payment.md). Another copy's payment no longer changes anything but the amounts.

**Tests.** The two that were expected to fail are merged into their passing twins, which now also require that the copy is in no doubt:
`a_sync_neither_waits_for_the_later_payments_of_another_copy_nor_counts_them` and `a_server_does_not_wait_behind_another_copys_killed_payout`.
