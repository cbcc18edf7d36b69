# The upgrade made a watch-only wallet forget pages that a stalled cell cannot give back

Fixed.

**Found by** an independent tester (a model) of upgrades.

**How it showed.** A watch-only wallet of 0.3.0 had read its whole archive, and the cell of one page then stalled. After the upgrade it had stalled records for as long as that lasted.

**Cause.** 0.3.0 [kept values and bookings from pages that lost their places](watch-only-keeps-losing-terms.md), so the upgrade has every watch-only store read the whole archive again.

**An attempt that was undone.** A store with no archived value kept its pages up to its first booking. It then [skipped a payment](upgraded-watcher-skips-a-payment.md) in plain use, which is worse.

**A first fix.** Earlier releases went past a place only once its page was decided. So a store with no archived value has all that those pages hold, and takes a stalled place that it had read as known.

**Why the store alone can do no more.** 0.3.0 kept a name's first value at a place. So it left the same store whether a value came from the page that won, or from one that lost to a page with other terms.
To keep the value while that page is stalled would bring back a false `paid`.

**Fix.** The page is not the only witness. The copy that wrote it has its facts, and [now logs them](../importing-old-wallets.md) when it is upgraded. The watcher reads them there, and is complete while the cell is still stalled.
If no folder with the seed had read the page, the answer stays unknown, as for any [gap](../../docs/upgrading.md#beside-a-stalled-cell).

**Tests.** `a_store_that_had_read_a_hidden_page_fills_the_gap_for_every_copy` and `a_watcher_of_the_first_format_with_no_values_needs_no_page_again`.
