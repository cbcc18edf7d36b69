# A server whose store is rebuilt beside a stalled cell has old invoices delivered again

This is open, and no fix has been tried. It is a case that the fix of [hidden-terms-deliver-twice](hidden-terms-deliver-twice.md) missed.

**Found by.** An independent tester (a model) of shops' events, on real processes. It showed in 3 of 4 shops, and in 0 of 4 that kept their stores.

**How it shows.** Invoices are paid and delivered, and a cell stalls. The server loses its `store/`, keeps its books, and restarts. Nobody pays or makes an invoice.
A copy that is restored in the stall then completes old invoices with `matched` events of new ids. So does the first server, if its books are rebuilt after the cell has reopened.

**Cause.** `attach_invoices` in `crates/serve/src/copying.rs` takes `UnreadPages` for a whole reading, and archives again all terms that only the books have.
At that later place `show_attachment` releases the held payments ahead of the terms, on every copy that lacks the first page.

**How to avoid it.** Deliver each reference once. Rebuild a store only while no cell is stalled.

**Test.** `terms_that_a_rebuilt_store_offers_again_put_no_payment_before_them_at_other_copies` is expected to fail. It has no server, and offers the terms as `attach_invoices` does. So a fix in the server needs a test there.
