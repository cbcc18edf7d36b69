# A watch-only server kept an invoice's terms that the archive never took

**Found by.** An independent tester (a model) of shops.

**How it showed.** A copy's page reached one node, and lost its place. The watch-only server had read it, so it called an invoice of 100 tokens paid by 1, for good.

**Cause.** A watch-only wallet cannot have a page decided, and took in undecided ones whole. Payouts' bookings and closed places came in the same way, also at places that were read after a stall.

**Fix.** Values, bookings, closed places and the chronicle come only from decided pages (`undecided.rs`). A peek waits up to 300 ms for the slower members before it calls a page undecided.
A later page proves a place decided unless a flag lies beyond it. `read_archive` fails while the last page holds something back, so that is never a 404.
An older watch-only store forgets its archived values and bookings, and reads the archive again.

**Test.** `a_watcher_takes_no_value_or_booking_from_a_page_that_loses`, and `an_old_watch_only_store_keeps_its_own_values_and_reads_the_archives_again` for the upgrade.

**Cost.** Up to 4 round trips for each reading that ends at an undecided page. While that page has values, a watch-only server answers 503 for unknown references and new invoices, until a copy with the seed reads it or writes the next.
