# "Try again" paid twice at a standby

**Found by** an independent tester (a model) of the fixes to the page and the operator's tools.

**How it showed.** A lost send was made at another copy, which was then served at the same address. The retry paid again with no question.

**Cause.** A regression of [an earlier fix](try-again-pays-twice-beside-a-fast-clock.md). Its marker could be a receipt, which the other copy listed after the equal payment.

**Fix.** The marker is the newest sent payment, since the log orders those. If the last 1,000 events have none, it is the oldest of them.

**Test.** `a_copy_that_lists_receipts_later_hides_no_equal_payment`.

**Cost.** A first send reads up to 1,000 events.
