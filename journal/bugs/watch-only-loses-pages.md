# The upgrade made a watch-only wallet forget pages that a stalled cell cannot give back

**Open.**

**Found by** an independent tester (a model) of upgrades.

**How it showed.** A watch-only wallet of 0.3.0 had read its whole archive, and the cell of one page then stalled. After the upgrade it had stalled records for as long as that lasted.

**Cause.** 0.3.0 [kept values and bookings from pages that lost their places](watch-only-keeps-losing-terms.md), so the upgrade has every watch-only store read the whole archive again.

**An attempt that was undone.** A store with no archived value kept its pages up to its first booking. It then [skipped a payment](upgraded-watcher-skips-a-payment.md) in plain use, which is worse.

**Why it is hard.** 0.3.0 left the same store whether a value or booking came from the page that won or from one that lost. Only the page tells. To keep them while it is stalled would bring back a false `paid`, so the answer is unknown.
Nor does a watcher's store say which of its payments the pages have.

**Tests.** `an_old_watch_only_store_without_values_needs_no_page_again` and `an_old_watch_only_store_keeps_a_value_whose_page_is_stalled` are expected to fail.
