# A watch-only wallet's balance was never complete

**Found by.** An independent tester (a model) of the wallet's commands.

**How it showed.** `sync` succeeded, and the `balance` straight after it said that it was not up to date, however often both were run.

**Cause.** A killed copy left a promise above a decided page, which then looked undecided for good. A watch-only wallet never went past it, and always took it for news.

**Fix.** A later page proves the place decided, and the last page is remembered by its digest, so it is news only once. See [watch-only-keeps-losing-terms](watch-only-keeps-losing-terms.md).

**Test.** `a_promise_above_a_decided_page_keeps_no_watcher_behind`.

**Cost.** One more round trip in `balance` while the last page is undecided.

**What is left.** If a later writer has also passed over a stalled place, the flags cannot tell which place that was. The page then counts as unread, until a restore from the words has it decided again.
`a_promise_above_an_old_page_keeps_no_watcher_behind_after_a_later_stall` in `crates/wallet/tests/wallet/watchers.rs` shows it, and is expected to fail. It lasts after the cell has reopened.

**A lead that did not show.** Whoever holds a proof can make a note with a false origin. A watcher stayed complete with one before the payment, while it was pending, and after it was settled: `a_note_with_a_false_origin_keeps_no_watcher_behind`.
