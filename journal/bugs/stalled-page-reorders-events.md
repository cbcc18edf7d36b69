# A stalled cell can still make copies complete an invoice with different events

This is open. It is what is left of [invoice-completed-twice-or-never](invoice-completed-twice-or-never.md).

**Found by.** The developer (a model) who fixed that, by reading.

**How it shows.** A copy that cannot read a page goes on to later ones, and takes that page in when its cell reopens. Its chronicle then has another order than that of the copy which wrote the page.
If the page has a payment to an invoice, the two may give `completes_invoice` to different events. A shop that skips known ids then misses a delivery if it had heard only some of the parts,
and makes a second one if the invoice is paid again. It also does if it makes an invoice again whose terms are hidden. Hidden terms alone [no longer do this](hidden-terms-deliver-twice.md), unless [a server's store is rebuilt](rebuilt-store-delivers-twice.md).
The copy says `has_stalled_records` from the moment that it passes the page until it has read it. A partition of 55 s is enough, if a copy is restored meanwhile.

**The attempt.** A decided page's lines were held in a table of their own while any earlier place was unread, and went to the chronicle in the order of their pages. The order was then the same on both copies, and the test below passed.
But a copy with an unread place then made no invoice and chronicled no payment. On real processes, `POST /v1/invoices` answered 503, and `a_page_in_a_hole_makes_invoices_and_proofs_unknown_and_an_inbox_in_one_does_not` failed.
A cell that has lost three disks never reopens. Such a shop would go on taking money and never again call an invoice paid, from any restored copy. That is worse than the bug, so it was undone.

**Why no copy can do better.** Let a copy lack a page, and get a payment that covers an open invoice. If the page holds an earlier payment that completed the invoice, this one must not. If it holds none, this one must.
The copy sees the same in both cases, and the page's writer may have told its shop already. So it either waits for the cell or is wrong in one case. Holding back only the invoices from before the page does not help either: a shop that changes copies repeats its last references.

**What would fix it.** Neither was built.

- Pages that count only once two of three cells have them. One mirror is too few, since a copy that can read the page and not its mirror has the same doubt. That triples the archive, and old pages have no mirrors.
- An event for completion whose id comes from the invoice, so that order does not matter. It changes the API, and was [rejected before](invoice-completed-twice-or-never.md) because a rebuild would deliver old invoices again.

**Tests.** `copies_agree_on_the_order_although_a_hole_hid_a_page_from_one` is expected to fail. `a_copy_that_lacks_a_page_still_chronicles_new_invoices_and_their_payments` is what the attempt broke.
