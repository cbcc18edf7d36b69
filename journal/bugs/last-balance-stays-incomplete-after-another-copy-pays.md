# The last balance stays incomplete after another copy pays (open)

**Found by** a reviewer (a model) of changed tests. Two had been eased to fit [a fix](balance-after-a-sync-is-too-low.md).

**How it shows.** Once a copy has read another's payment, `Wallet::balance` is incomplete until its inboxes are next listed. An idle online wallet does that every 10 minutes. A checked balance and a sync's report are complete.

**Cause.** Income may have come before that payment, and nothing prompts a listing.

**No fix was tried.** `stay_up_to_date` could take it as cause for doubt. The earlier fix stays, since a wrong `complete` was worse.

**Tests.** `the_balance_is_still_complete_after_such_a_sync` and `a_server_is_complete_by_itself_after_another_copys_killed_payout` have the assertions that were dropped, and are expected to fail.
