# A server that closed the place of its unanswered page gave an invoice's payments in another order

Fixed.

**Found by** an independent tester (a model) of shops, on real processes. A developer (a model) had it as [a lead from reading](overpaid-beside-a-stall.md).

**How it showed.** A server's page with a payment was decided, and the server was paused before it heard so. A second copy read the page, and archived a second payment of that invoice. Then the page's cell stalled, and the server went on.
It had the second payment first, and so did a copy that was restored afterwards. So two events complete the invoice.

The tester cut a server's link under an invoice's terms, and 5 and 6 of 16 shops' copies then differed. If the second copy had refused other terms meanwhile, 1 token completed an invoice for 100.

**Cause.** A server closed a leased place as soon as it was listed, as if its own page there could have had no effect. And terms that had lost to another copy's still went onto a later page.

**Fix.** A run keeps the lines of invoices that it has offered to a place (`abandoned.rs`). That place stays unread, which holds back all later lines. It is closed once those begin, for each invoice, with the offered ones.
The order is then the same whatever the place holds. Terms count as the same if events take the same from them. Any other attachment must have the offered value, and a place that was offered a payout's booking is never closed.
A value is no longer archived once its name has one.

**Tests.** In `hidden_pages.rs`, `a_server_closes_no_place_whose_page_another_copy_has_followed` and `terms_that_lost_to_an_unanswered_page_count_at_no_copy`. Against a needless wait, `a_server_closes_its_place_although_another_copy_has_archived_the_same_payment_first`
and `a_server_closes_the_place_of_its_hanging_page_although_one_far_ahead_is_unread`.

**Cost.** A stall under such a page takes one page more, and empty ones if the lease ends there. Meanwhile the server has `has_stalled_records`. If another copy has put other lines first, that lasts until the cell reopens.
The events of those invoices then wait, and all do if that copy had not read the page. The wallet's store has one more value.

**Rejected on paper.** Taking the closing back when a later page has a summary of the place. That summary may be hidden too, and a copy that reads a page need not write one.
