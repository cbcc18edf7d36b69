# With two copies, `sent` events lacked their id, address and memo

**Found by.** An independent tester (a model) of shops.

**How it showed.** About one withdrawal in seven had `"payment_id":null` for good, and the search did not find it.

**Cause.** A copy met the other's spend before its page. The copier made the event from the bare entry, and skipped the amended one.

**Fix.** The copier holds a bare entry aside and reads the archive, until the entry is amended. A server has its own payments archived at once.

**Test.** `a_sent_event_names_its_payment_at_every_copy`.

**Cost.** The event of another copy's payment waits for that copy's page.

**What is left.** If a whole reading 2 minutes later still lacks the page, the event comes bare, and stays so. Otherwise money would leave with no event when a payer's disk is lost.
`a_payment_that_is_archived_minutes_late_is_named_by_an_event` in `lab/thistle-lab/tests/shop/lost_payers.rs` shows it, and is expected to fail.
An event never changes, and nothing on the network leads from a transaction to its ids, so a fix needs a new kind of event. `GET /v1/payments/ID` gives the keys that tie an id to its bare events.
