# An invoice of 0.2.0 was `paid` at a standby with no event that completes it

**Found by.** An independent tester (a model) of the fixes to shops' events.

**How it showed.** After an upgrade, a standby met the payment before the main copy had archived the old invoice. It made `received` with no invoice, and never a `matched`. The main copy gave the same id with `completes_invoice`, which a shop skips as known.

**Cause.** The fix of [invoice-completed-twice-or-never](invoice-completed-twice-or-never.md) let no late terms of the first format make `matched`, so that a rebuild would not deliver old orders again. Only the books that made an invoice know whether they have completed it.

**Fix.** Those books archive that with the terms (`Past`). An open invoice counts as made where the archive has it, in the upgraded books too, so all books give the same events. That covers the upgrade's own `matched`, which a rebuild now makes again.
A completed one counts as made first, and no `matched` completes it again. A server that cannot reach the archive at its start now waits for it.

**Test.** `upgraded_books_and_others_give_an_open_invoice_the_same_events_whenever_it_is_archived`, `terms_of_the_first_format_that_come_late_complete_the_invoice_unless_their_books_have`, and `one_event_completes_an_invoice_and_no_money_counts_twice_whenever_it_is_made`, which has its first form again.

**Cost.** One byte after such terms, and a table in the books. An underpaid old invoice gets one `matched` that completes nothing. A server that starts in an outage makes no event until that ends.

**What is left.** Terms that 0.3.0 has archived say nothing of their past. They count as made first, or make `matched` where they come late, as in 0.3.0.
