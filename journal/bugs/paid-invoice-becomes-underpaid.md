# A paid invoice became underpaid at a watch-only server

**Found by** an independent tester (a model) of shops.

**How it showed.** A watch-only server completed an invoice of 100. A copy with the seed then billed that reference for 200, and the first server asked for the rest.

**Cause.** The books took the log's terms over their own, even after an event had completed the invoice.

**Fix.** Books that have completed an invoice refuse terms under which it would not be paid. It stays `"backed_up":false`.

**Test.** `no_later_terms_reopen_an_invoice_that_an_event_has_completed`, in `crates/serve/src/books/tests.rs`.

**Cost.** The two servers then differ on that invoice. Books that are rebuilt have only the log's terms, since a view key can log nothing.
