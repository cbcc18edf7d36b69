# A stalled cell made copies complete an invoice with different events

It was left by [invoice-completed-twice-or-never](invoice-completed-twice-or-never.md).

**Found by.** The developer (a model) who fixed that, by reading. The rule `event_meaning` then showed it in `shops-evictions`.

**How it showed.** A copy that was restored during a partition of 55 s gave `completes_invoice` to the first of an invoice's two parts, and the other copy to the second. A shop that skips known ids then missed the delivery, if it had heard only some of the parts.
`shops-evictions` had 5 and 10 violations with seeds 1 and 2. The checker excused an owner whose balance had said `has_stalled_records`, but these copies were restored while nobody asked for one.

**Cause.** A copy that cannot read a page goes on to later ones, and took that page in last, when its cell reopened. The flag goes to whichever payment comes last in that order.

**An attempt that failed.** A decided page's lines were held in a table of their own while any earlier place was unread, and went to the chronicle in the order of their pages. The order was then the same on both copies, and the test below passed.
But a copy with an unread place then made no invoice and chronicled no payment. On real processes, `POST /v1/invoices` answered 503, and `a_page_in_a_hole_makes_invoices_and_proofs_unknown_and_an_inbox_in_one_does_not` failed.
A cell that has lost three disks never reopens. Such a shop would go on taking money and never again call an invoice paid, from any restored copy. That is worse than the bug, so it was undone.

**Fix.** Each invoice's lines are held apart (`held.rs`), and go to the chronicle in the order of their pages. They wait for the unread page only while it matters. If the payments in sight cover the invoice, that page has no other payment to it,
unless the invoice is overpaid, so they go in at once. If they do not cover it, no shop would deliver on them, so waiting delays no delivery. One case remains in doubt, and waits: payments that cover the invoice ahead of its terms
may have come early, and then a `matched` event completes it, or may follow the same terms on the unread page. While lines wait, a `Held` fact gives the server the terms and the total, so the invoice is answered as it stands.
The checker no longer excuses any owner from `event_meaning` or `delivery`.

**Rejected on paper.**

- Completing each new invoice by an event of its own, with an id from the invoice. No order would matter, but 0.3.0 promised the flag on the event that makes an invoice `paid`. The project's own benchmark, and the testers' checkers, rely on that and would break. It also doubles a shop's events.
- A key for delivery beside the flag. It would be the reference under another name, and would help no shop that exists.

**Tests.** `copies_agree_on_an_invoice_that_is_paid_in_parts_whichever_page_a_hole_hid`, and the others in `crates/wallet/tests/wallet/hidden_pages.rs`. On real processes, `a_server_that_is_restored_beside_a_hidden_part_completes_its_invoice_with_the_same_event`.
They replace a test that asked for one order of all attachments, which no event depends on and only the failed attempt could give.

**Cost.** Beside a cell that never reopens, a part has no event until the rest comes, and an invoice that was paid in full before it was made is `paid` with no event. The wallet's store keeps a total for each invoice's memo, and the books have one more table.

**What it left.** [Overpaid invoices, and the running totals of deposits](overpaid-beside-a-stall.md). That fix deleted the rule about cover.
