# After a failover and back, no `named` event gave a withdrawal's id and payee

**Found by** an independent tester (a model) of shops, on real processes. No release had it.

**How it showed.** A server is killed before it archives a withdrawal. After 2 minutes the standby posts `sent` with no id or payee. The shop goes back to the first server, which posts the whole `sent` under the same id.
The shop skips that, and no `named` followed.

**Cause.** Only the books that had made the nameless event knew of it.

**Fix.** A server that gives up on a payee archives an empty attachment, `unnamed:KEY`. Every copy that has it makes `named` once it knows the payee, whatever its own `sent` event said.

**Test.** `a_payment_that_is_archived_minutes_late_is_named_by_an_event`, which now also asks a restored copy.

**Cost.** One attachment for each such payment, and a look-up for each `sent` event.

**What it cannot help.** A watch-only server cannot archive the mark, and 0.3.0 made none. `GET /v1/payments/ID` is right in any case.
