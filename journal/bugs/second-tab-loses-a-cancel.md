# Moving the browser's wallet to another tab lost a cancel

**Found by** an independent tester (a model) of the API, the page and the browser wallet.

**How it showed.** Writes failed as Cancel was pressed. The wallet was then opened in a second tab, with "Use it here", and paid.

**Cause.** [What the wallet has yet to store](full-storage-drops-a-cancel.md) was kept by one tab, which gave way without it.

**Fix.** The tab that gave way passed it on. Since 0.7.0 [every tab finds it](waiting-tab-loses-a-cancel.md).

**Test.** `phone_wallet::such_a_cancel_moves_to_another_tab_with_the_wallet` in `lab/thistle-lab/tests/shop`.

**Cost.** None.
