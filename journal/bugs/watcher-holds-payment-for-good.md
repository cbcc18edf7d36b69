# A watch-only server made no event of a final payment, although the network was whole

The fix of [hidden-terms-deliver-twice](hidden-terms-deliver-twice.md) brought it in, on top of [watch-only-never-complete](watch-only-never-complete.md).

**Found by.** An independent tester (a model) of shops' events, on real processes. It showed in 2 of 2 runs, in 4 and 1 of 15 wallets, and not without the kill.

**How it showed.** An old backup's `send` is killed early, and leaves a promise above an old page. Later a cell stalls, the main server bills past it, and the cell reopens.
A watcher that is made afterwards has new payments in `spendable`, and says `has_stalled_records`. It has no event for one whose terms are on that page, or whose `invoice:` memo names no invoice.
It had none after 30 s and a restart. Before that fix both events came, with `"invoice":null`, so the invoice was not completed then either.

**Cause.** `judge_page` gave `PassedOver`, so the place stayed unread with no cell stalled, and payments are held behind any unread place.

**Fix.** [A later page vouches for the place](watch-only-never-complete.md). Once no cell is stalled, the page that has the payment does.

**Test.** `a_promise_above_an_old_page_keeps_no_payment_out_of_a_watchers_chronicle`.

**Cost.** None.
