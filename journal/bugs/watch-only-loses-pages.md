# The upgrade made a watch-only wallet forget pages that a stalled cell cannot give back

**Fixed in part.** It is open for a store with archived invoices, and for the pages from a store's first payout on.

**Found by** an independent tester (a model) of upgrades.

**How it showed.** A watch-only wallet of 0.3.0 had read its whole archive, and the cell of one page then stalled. After the upgrade it had stalled records for as long as that lasted.

**Cause.** 0.3.0 [kept values and bookings from pages that lost their places](watch-only-keeps-losing-terms.md), so the upgrade had every watch-only store read the whole archive again.

**Fix.** A store with no archived value keeps its pages up to its first booking, or all if it has none. 0.3.0 went past a place only once it was decided, so it has their payments.

**What is left.** 0.3.0 left the same store whether a value or booking came from the page that won or from one that lost. Only the page tells. To keep them while it is stalled would bring back a false `paid`, so the answer is unknown.
Other pages after the first such one could be kept too, but that needs a record of which places are in doubt, and an order for their payments. It was not tried.

**Test.** `an_old_watch_only_store_without_values_needs_no_page_again` and `an_old_watch_only_store_reads_its_bookings_again`. `an_old_watch_only_store_keeps_a_value_whose_page_is_stalled` is expected to fail.

**Cost.** Such a store's chronicle has its old payments in the order in which it met them, as a store with the seed has.
