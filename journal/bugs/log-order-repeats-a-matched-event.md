# A reader of `order=log` got some events twice

**Found by** an independent tester (a model), before the list was released.

**How it showed.** A reader asked one of two copies at random, while those were killed in turn. It got 745 events, of which 737 were different.

**Cause.** [No cursor counts a `matched` event that completes nothing](../events-in-the-logs-order.md#cursors), since some copies never have it. A copy that only lacked it so far took the cursor, answered with an earlier one, and then gave the event again.

**Fix.** In the log's order all copies have the same events, so its cursors count them all.

**Test.** `log_order::a_copy_that_lacks_only_a_matched_event_is_behind_too`.

**Cost.** None. By the same code, the plain list can repeat such an event after a switch to a copy that is behind. It has no amount and completes nothing.
