# A cursor from the status still skipped a deposit at a standby

**Found by** an independent tester (a model) of the fixes to wallets.

**How it showed.** A client began at the status's `last_event`, as the example shop did, and asked a standby. That took the plain number, and passed a deposit by.

**Cause.** [Checked cursors](switch-to-standby-skips-deposit.md) came only with pages of events.

**Fix.** The status has `next`, and both examples use it.

**Test.** `a_cursor_is_refused_where_other_payments_are_behind_it`. Its line for the status came with the fix.

**Cost.** One read of the books for each status. Generated clients must be made again.
