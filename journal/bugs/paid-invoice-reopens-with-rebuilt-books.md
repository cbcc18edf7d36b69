# paid-invoice-reopens-with-rebuilt-books

**Found by** an independent tester (a model) of the fixes to wallets. Release 0.5.0 has it even with no rebuild.

**How it showed.** A watch-only server's own invoice of 5 was paid. A copy with the seed gave the reference the amount 9. Once the server's books were rebuilt, the invoice was `underpaid`, and its `matched` event was gone.

**Cause.** Only the books kept the server's own terms. In the wallet's store, from which they are rebuilt, the log's overwrote them.

**Fix.** The store keeps them too, if the log's would reopen the invoice. A rebuilt store gets them back from the books, so either may be lost.

**Test.** `an_invoice_that_a_watch_only_server_has_called_paid_stays_so_in_rebuilt_books` in `lab/thistle-lab/tests/shop/copies.rs`.

**Cost.** A pass over the history for each such reference that the log gives a higher amount, or none.

**Considered.** Replaying both values in their order fails if the log has the new terms before the payment.
