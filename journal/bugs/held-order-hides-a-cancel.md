# A held order hid another copy's cancel

**Found by** an independent tester (a model) of the fixes to the served wallet.

**How it showed.** After a reboot a server called an order under way for up to 2 minutes, although another copy had cancelled it.

**Cause.** [The hold](longer-reboot-still-beats-a-kept-cancel.md) ended only by time, a repeat or a cancel at the same copy.

**Fix.** An order is held only while the log admits it.

**Test.** `cancels::a_held_order_ends_as_soon_as_another_copy_has_cancelled_it`.

**Cost.** One read for each held order, whenever the wallet makes progress.
