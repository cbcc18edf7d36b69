# With two copies, `sent` events lacked their id, address and memo

**Found by.** An independent tester (a model) of shops.

**How it showed.** About one withdrawal in seven had `"payment_id":null` for good, and the search did not find it.

**Cause.** A copy met the other's spend before its page. The copier made the event from the bare entry, and skipped the amended one.

**Fix.** The copier holds a bare entry aside and reads the archive, until the entry is amended. A server has its own payments archived at once.

**Test.** `a_sent_event_names_its_payment_at_every_copy`.

**Cost.** The event of another copy's payment waits for that copy's page.

**A second case.** If a whole reading 2 minutes later still lacks the page, the event comes bare. Otherwise money would leave with no event when a payer's disk is lost. An event never changes, so the payment could not be found by its id even after its page had come.
Now the books mark a bare event, the copier keeps watching its entry, and an event of the new type `named` gives the id, the payee and the memo. Its `amount` is 0, so no sum changes. Books that had the payee in time have no such event, and bare events of 0.3.0 get none.
`a_payment_that_is_archived_minutes_late_is_named_by_an_event` and `a_sent_event_that_lacked_its_payee_is_followed_by_one_that_names_it` show it.
