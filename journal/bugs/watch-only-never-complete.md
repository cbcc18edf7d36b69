# A watch-only wallet's balance was never complete

**Found by.** An independent tester (a model) of the wallet's commands.

**How it showed.** `sync` succeeded, and the `balance` straight after it said that it was not up to date, however often both were run.

**Cause.** A killed copy left a promise above a decided page, which then looked undecided for good. A watch-only wallet never went past it, and always took it for news.

**Fix.** A later page proves the place decided, and the last page is remembered by its digest, so it is news only once. See [watch-only-keeps-losing-terms](watch-only-keeps-losing-terms.md).

**Test.** `a_promise_above_a_decided_page_keeps_no_watcher_behind`.

**Cost.** One more round trip in `balance` while the last page is undecided.

**A second case.** If a later writer had also passed over a stalled place, the flags could not tell which place that was. The page then counted as unread, even after the cell had reopened.
Now a writer that has seen every earlier place decided says so, in the tag of its page's nonce (`Record::WholeNonce`), which costs no byte. A watcher that has met such a page takes what it then finds at any earlier place as decided.
`a_promise_above_an_old_page_keeps_no_watcher_behind_after_a_later_stall` shows it. A wallet writes no such page while it has passed over a place that is still stalled, so there the watcher waits for the cell, or for a restore from the words.

**A lead that did not show.** Whoever holds a proof can make a note with a false origin. A watcher stayed complete with one before the payment, while it was pending, and after it was settled: `a_note_with_a_false_origin_keeps_no_watcher_behind`.
