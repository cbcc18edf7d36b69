# Old books that have a payment and lack its invoice get no event that completes it

Since 0.5.0 such books add a `matched` event that completes the invoice, under the id of the payment's own event, so every list has exactly one completion.
Upgraded books also log each completion that the old pages do not show. See [the decision](../events-without-an-order.md#old-invoices).

Two limits stay. In each, earlier releases have given one id two meanings, no server knows which of them its reader has heard, and so whatever suits one shop has another deliver twice.

| Limit | Pinned by |
|---|---|
| That id is twice in the standby's list. A shop that heard only the standby, and skips every known id, still does not deliver. | `books_that_have_an_old_payment_get_an_event_that_completes_its_invoice` |
| Books that 0.3.0 upgraded may have completed an invoice by `matched`, where other copies do so by the payment's event. A shop that hears one of those first delivers twice, unless it goes by the reference. | `a_shop_that_went_through_each_release_delivers_once_although_it_then_hears_restored_books`, and `old_books_tell_other_copies_of_their_completion_unless_the_pages_name_a_payment` |

**Checked** by an independent reviewer (a model). Both hold for a shop that goes by ids alone: the two shops of the argument can be at one cursor with the same ids, and one must deliver while the other must not.
A shop that goes by the reference has neither problem.

The rest is the account of 0.4.0, with the argument for each.

**Found by** an independent tester (a model) of upgrades.

**How it showed.** A standby of 0.2.0 had made `received` for a payment, with no invoice. The main server had completed the invoice, and archived that at its upgrade. At the standby the invoice is then `paid`, and no event completes it.

**Cause.** [Terms that were completed elsewhere make no `matched`](old-invoice-never-completes-at-standby.md), and the payment's event exists already.

**Why no fix works.** The main server has given the completion under the id `received-KEY`. Take two shops that skip known ids, as the manual says, and now read the standby. One had that id from the main server, and has delivered.
The other had it from the standby, and has not. A server does not record who reads its events, so both know the same ids, and the books and the archive are the same. Any event that has the second deliver has the first deliver again.

- A `matched` event has another id, so a shop that has handled the first would deliver twice. That is the usual shop, and it would do so for all its old orders.
- A second event with the id `received-KEY` is skipped by every shop that has read the first, so it completes nothing.
- Rewriting the stored event gives one id two bodies in one list, and reaches no shop or webhook that is past it.

Books that are rebuilt after the main server's upgrade have the main server's event. The manual says so.

## Related cases

An invoice that is not `backed_up` is in no page, since a watch-only server has no key to write one. Another copy sees the same whether or not it exists, and gives the payment's id with no invoice.
To agree, the watch-only server would have to leave its own invoices out of its events, and none of them would ever be completed.

An independent tester (a model) of upgrades took a shop from 0.2.0 through 0.3.0. An invoice that was paid before it was made is then completed by `matched` at the upgraded server, and by the payment's own event at a restored copy.
Release 0.3.0 archived those terms with no date and no `Past`, and a name's first value is final, so the restored copy cannot tell that the payment was early. By reading, a shop that heard 0.2.0 knows the payment's id, and so delivers once, on the `matched` event.

No rule suits every shop, since the released versions have already given the payment's id two meanings. Release 0.2.0 gave it with no invoice, and a restore of 0.3.0 gave it as the completion.
Those are the two shops of the case above: they know the same ids, and only one has delivered.
The upgraded books could archive a mark that has restored copies make their `matched` event. That would help a shop that heard 0.2.0 and changes copies before it has read that event. It would have a shop that heard
the restore deliver twice. The archive does not say which a shop has heard, so this was rejected on paper.
