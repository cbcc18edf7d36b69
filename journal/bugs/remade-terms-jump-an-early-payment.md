# Terms that were made again jumped a payment on their own hidden page

Fixed. It came with [the terms that stand in for hidden ones](empty-place-stops-events.md).

**Found by** an independent tester (a model) of fixes, in 5 of 54 shops.

**How it showed.** A payment comes just before its invoice is made, so one page has the payment and then the terms. A cell stalls with that page. A restored copy makes the invoice again with the same amount, and the cell reopens.
The first server had told `received` without an invoice, and then `matched`. The restored copy told the same `received` with `completes_invoice: true`, and never the `matched`. A shop that changed copies between the two could deliver twice, or never.

**Cause.** Terms that stand in count at the start of the hidden page. They waited for payments on earlier pages, but not for one on that page.

**Fix.** They also wait if that page's summary has a payment to the invoice (`must_wait` in `held.rs`).

**Test.** `terms_that_are_made_again_wait_for_a_payment_on_their_hidden_page`, in `hidden_pages.rs`. Without the fix, the two copies' orders differ. The tester's runs were not repeated.

**Cost.** A summary does not tell the order within its page, so such terms wait for the cell even if they came first. The invoice's payments waited already.
