# An invoice that is overpaid beside a stalled cell can be completed by two events

This is open. It is what is left of [stalled-page-reorders-events](stalled-page-reorders-events.md).

**Found by.** The developer (a model) who fixed that, by reading.

**How it shows.** An invoice is paid and delivered, and a cell stalls that has the payment's page. The customer pays in full again, and a copy that lacks the page flags that payment too. A shop that skips known ids delivers a second time.
More generally, the payments that such a copy sees must cover the invoice without those that are hidden. In the same way, the `invoice.received` of a deposit's event lacks the hidden deposits. Each deposit still has one event, with its own `amount`.

By reading, one more case is open, with no overpayment: a copy that lacks a page archives some of the same payments or terms again, in another order. Other copies that lack the page take that order.

**Why no copy can do better.** Let a copy lack a page, and get a payment that covers an open invoice. If the page holds an earlier payment that completed the invoice, this one must not. If it holds none, this one must.
The copy sees the same in both cases, and the page's writer may have told its shop already. So it either waits for the cell or is wrong in one case. Waiting was tried: beside a cell that never reopens, no customer who pays once gets the order.

**What would fix it.** Pages that count only once two of three cells have them, which triples the archive. Or an event for completion whose id comes from the invoice, which breaks shops that follow 0.3.0's reference.

**Tests.** `copies_agree_on_an_invoice_that_is_paid_again_in_full_beside_a_hole` and `a_deposit_has_one_running_total_although_a_hole_hid_an_earlier_one` are expected to fail.
