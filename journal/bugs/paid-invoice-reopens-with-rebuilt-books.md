# paid-invoice-reopens-with-rebuilt-books

**Open.** Release 0.5.0 has it even with no rebuild.

**Found by** an independent tester (a model) of the fixes to wallets.

**How it shows.** A watch-only server's own invoice of 5 is paid. A copy with the seed gives the reference the amount 9. Once the server's books are rebuilt, the invoice is `underpaid`, and its `matched` event is gone.

**Cause.** Only the books keep the server's own terms. In the wallet's store, from which they are rebuilt, `Books::log_attachment` overwrites them with the log's.

**Test.** `an_invoice_that_a_watch_only_server_has_called_paid_stays_so_in_rebuilt_books` in `lab/thistle-lab/tests/shop/copies.rs`, expected to fail.

**Not tried.** Keep both values in the store, and replay them in their order.
