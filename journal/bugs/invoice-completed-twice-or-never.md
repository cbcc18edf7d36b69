# Copies gave `completes_invoice` to different events

**Found by.** An independent tester (a model) of the stated limits. The manual had it as a limit.

**How it showed.** An invoice was paid in two halves, and a second copy took over between them. It put the flag on an id that the shop knew already without it, so the shop never delivered.

**Cause.** Each copy added up an invoice's payments in the order in which it met them, while an event's id comes from the payment alone.

**Fix.** The wallet keeps a chronicle of incoming payments and attachments, in the order in which decided pages first have them (`chronicle.rs`). A server takes terms, and payments with an invoice's memo, from that alone (`copying.rs`),
and has such a payment archived at once. The copier's 30 s of patience, the handlers' own copying of terms, and the second pass that ran beside the first are gone.
An event of its own for completion was rejected: after a rebuild it would have delivered every old invoice again.
Terms from 0.1.0 and 0.2.0 reach the archive after their payments, so they count as made first, and make no `matched` event.

**Test.** `a_copy_that_takes_over_between_two_halves_changes_no_event`, and `an_old_store_gets_a_chronicle_of_what_the_archive_has` for the upgrade.

**Cost.** The event of an invoice's payment comes one page later: 1 round trip, and 2 or more for a run's first page or beside another copy. A quiet shop writes a page for each such payment. No such event comes while the archive cannot be written,
nor at a watch-only server before a copy with the seed has archived the payment. Each start goes through the whole history before it makes events. The wallet's store has two more tables.

**What is left.** The order can differ for invoices that are not `backed_up`, and for what 0.3.0 had read: its store does not say in which order payments and terms came.
