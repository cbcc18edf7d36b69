# A server whose store is rebuilt beside a stalled cell had old invoices delivered again

It is a case that the fix of [hidden-terms-deliver-twice](hidden-terms-deliver-twice.md) missed.

**Found by.** An independent tester (a model) of shops' events, on real processes. It showed in 3 of 4 shops, and in 0 of 4 that kept their stores.

**How it showed.** Invoices are paid and delivered, and a cell stalls. The server loses its `store/`, keeps its books, and restarts. Nobody pays or makes an invoice.
A copy that is restored in the stall then completes old invoices with `matched` events of new ids. So does the first server, if its books are rebuilt after the cell has reopened.

**Cause.** `attach_invoices` in `crates/serve/src/copying.rs` archives again all terms that only the books have, also those on an unread page. At that later place the held payments were released ahead of the terms, on every copy that lacked the first page.

**Fix.** Such terms now say that they were made before their payments (`Past::Repeated`), unless the books have a `matched` event for them, and they go ahead of the held payments. Terms that do not say so no longer release payments that cover them: those [wait for the page](stalled-page-reorders-events.md).
Not offering them again would have left the rebuilt server without any event for its open invoices, for as long as the cell is stalled. Terms that come a second time with the same amount make no `matched` event.

**Tests.** `terms_that_a_rebuilt_store_offers_again_put_no_payment_before_them_at_other_copies` and `terms_that_were_made_twice_with_one_amount_make_no_event`. On real processes, `a_store_that_is_rebuilt_beside_hidden_terms_has_no_copy_complete_their_invoice_again`.

**Cost.** One byte after such terms. [A later fix](overpaid-beside-a-stall.md) deleted that byte: such payments wait for the page too.
