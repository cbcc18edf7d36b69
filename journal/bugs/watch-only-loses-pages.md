# The upgrade made a watch-only wallet forget pages that a stalled cell cannot give back

**Open** for a store that has archived values or bookings, or a payment to an invoice that is not its own. Fixed for all others.

**Found by** an independent tester (a model) of upgrades.

**How it showed.** A watch-only wallet of 0.3.0 had read its whole archive, and the cell of one page then stalled. After the upgrade it had stalled records for as long as that lasted.

**Cause.** 0.3.0 [kept values and bookings from pages that lost their places](watch-only-keeps-losing-terms.md), so the upgrade has every watch-only store read the whole archive again.

**An attempt that was undone.** A store with no archived value kept its pages up to its first booking. It then [skipped a payment](upgraded-watcher-skips-a-payment.md) in plain use, which is worse.

**Fix.** Earlier releases took in undecided pages, but went past a place only once its page was decided. So a store with no archived value or booking has all that those pages hold. It still reads the archive again, but
takes a stalled place that it had read as closed, and reads it when it reopens. All its payments go into the chronicle at the upgrade, so none is skipped. A payment to another's invoice needs its page's place, so a store with one gets none of this.

**Why no fix works for the rest.** 0.3.0 kept a name's first value at a place. So it left the same store whether a value came from the page that won, or from one that lost to a page with other terms. Only the page tells.
To keep the value while that is stalled would bring back a false `paid`, so the answer is unknown. Nor does the store say in which order the pages have an invoice's payments, so such a server's invoice events
[wait for the cell](overpaid-beside-a-stall.md).

**Tests.** `an_old_watch_only_store_without_values_needs_no_page_again` and `an_old_watch_only_store_chronicles_a_payment_to_anothers_invoice_only_from_its_page`. `an_old_watch_only_store_keeps_a_value_whose_page_is_stalled` is expected to fail.
