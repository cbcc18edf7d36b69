# `move-to` moved nothing beside a stalled cell

**Found by** an independent tester (a model).

**How it showed.** A wallet that was closed while a cell stalled ran `move-to`. It timed out, and so did every repeat.

**Cause.** The count had not read the list of stalls, so it took in frozen coins. The order then waited for them, and each repeat kept its amount.

**Fix.** The count reads the list first, and a sweep waits for no money. See [one count of all](../one-count-of-all.md).

**Test.** `a_wallet_that_was_closed_during_a_stall_counts_no_frozen_coin`.

**Cost.** None.
