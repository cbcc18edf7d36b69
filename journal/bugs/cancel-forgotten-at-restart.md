# A cancel was forgotten at a restart

**Found by** an independent tester (a model), on the page.

**How it showed.** With the nodes paused, a payment was sent and cancelled. The server was restarted and the nodes resumed. It was paid.

**Cause.** The order was on disk, and its withdrawal only in memory.

**Fix.** A cancel is written to a table of its own, and flushed before it sends anything. It stays until the id's slot has a verdict. The next run starts that order withdrawn, and goes on with the cancel.

**Tests.** `cancels::a_cancel_that_the_network_never_heard_outlives_a_restart` in `crates/wallet`, and the browser test
`page_orders::payments_cancelled_in_an_outage_are_not_made_with_or_without_a_restart`.

**Cost.** One more fsync for each cancel, and a new table.
