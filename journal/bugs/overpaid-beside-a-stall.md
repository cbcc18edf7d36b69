# An invoice that was overpaid beside a stalled cell could be completed by two events

It was left by [stalled-page-reorders-events](stalled-page-reorders-events.md).

**Found by.** The developer (a model) who fixed that, by reading.

**How it showed.** An invoice is paid and delivered, and a cell stalls that has the payment's page. The customer pays in full again, and a copy that lacks the page flags that payment too. A shop that skips known ids delivers a second time.
In the same way, the `invoice.received` of a deposit's event lacked the hidden deposits.

**Cause.** A copy that lacked a page guessed that it had nothing of an invoice, if the payments in sight covered that, or if it took deposits.

**Why no guess works.** Let a copy lack a page, and get a payment that covers an open invoice. If the page holds an earlier payment that completed the invoice, this one must not. If it holds none, this one must.
The copy sees the same in both cases, and the page's writer may have told its shop already. So it must wait, or learn what the page holds from somewhere else.

**Fix.** The guesses are deleted, and with them `Past::Repeated`. An invoice's lines wait while an earlier unread place may have others (`held.rs`).

That alone would stop all invoices' events at any copy that is restored beside a dead cell, and a large archive has a page in nearly every cell. So each page now has a summary of the one before, with 4 bytes of a hash for each
invoice on it (`summaries.rs`). A summary is made only of a decided page. An invoice that it does not name has no line there, so its events are those of every other copy, and need not wait.

**Tests.** `copies_agree_on_an_invoice_that_is_paid_again_in_full_beside_a_hole` and `a_deposit_has_one_running_total_although_a_hole_hid_an_earlier_one`, which were expected to fail. For the summaries,
`a_copy_that_lacks_a_page_of_other_invoices_holds_back_no_line_even_after_a_restart` and `a_part_that_came_before_the_hidden_page_counts_and_a_late_summary_releases_the_rest`.

**Tests that changed.** These asked for a guess. Each still asks for the first copy's order once the cell has reopened.

| Test | During the stall it now asks for |
|---|---|
| `a_copy_that_lacks_a_page_chronicles_an_invoice_as_soon_as_its_parts_cover_it`, `a_part_that_came_before_the_hidden_page_counts_toward_the_cover` | The same lines, once the page has a summary. They are the two tests of summaries. |
| `terms_that_a_rebuilt_store_offers_again…`, `a_deposit_follows_its_terms…`, and `a_store_that_is_rebuilt_beside_hidden_terms…` on real processes | Their events, as before: [a later fix](empty-place-stops-events.md) put that back |
| `a_payment_in_full_before_terms…`, `a_copy_that_lacks_a_page_holds_back_only…` | No wait for an invoice that the hidden page lacks |

**Cost.** Pages have a new record, and the wallet's store has two more tables. The events of an invoice that is on a hidden page wait for the cell, and never come if that never reopens.
Those of all invoices do so if the place has no summary: no copy that read it has written since, its summary is hidden too, or it is from an earlier release. That includes [an empty place that no server can close](empty-place-stops-events.md).
The invoice is still made, answered and listed as `paid`, and a copy that has the page is not held up.

**Rejected on paper.** Pages that count only once two of three cells have them, which triples the archive. An event for completion whose id comes from the invoice, which breaks shops that follow 0.3.0's reference.

**A lead, from reading.** A server that closed the place of an unanswered page could change the order. That was [shown and fixed](closed-page-was-read-elsewhere.md).
