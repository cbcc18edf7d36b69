# A standby that was catching up never credited a deposit

**Found by.** An independent tester (a model) of shops.

**How it showed.** A standby needed over 30 s to read the archive. It posted the waiting payments with `"invoice":null`, for good.

**Cause.** The copier waited 30 s for an invoice's terms, and then made the event without them.

**Fix.** A payment enters the chronicle only after every page before its own. See [invoice-completed-twice-or-never](invoice-completed-twice-or-never.md), also for the cost.

**Test.** `a_standby_that_collects_long_before_it_has_read_the_archive_keeps_the_archives_order`. It tests the chronicle, so it cannot be run on the old code. No test holds a real server's archive back for 30 s.
