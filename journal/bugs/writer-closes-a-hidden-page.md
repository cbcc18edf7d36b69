# A writer closed a place that hid a page, and a backed-up invoice got 404

Fixed in 0.5.0 by [one log](../events-without-an-order.md), which has no places to close. The test is `a_standby_that_was_away_for_one_stall_denies_no_invoice_in_the_next`, in `lab/thistle-lab/tests/shop/holes.rs`. The rest is the account of 0.4.0.

**Found by** an independent tester (a model) of shops, on real processes.

**How it showed.** In one stall a server passed over a place, and archived an invoice after it. That place reopened empty, and another cell stalled with the last pages. A restored server rightly answered 503 for the invoice.
Once it had made another, it answered 404, and gave the reference out with other terms. That hit 2 of 200 shops.

**Cause.** A page closed or leased the stalled places after it. They are empty only if nobody has passed over that page's place, which the writer did not ask.

**Fix.** A writer with a stalled or unread place ahead now reads the flags (`pages_ahead` in `gaps.rs`). If one names a later place, it writes an empty page, which closes and leases nothing.
A restored store also closes and leases none of those places while a flag does not answer, until it has once read both.
That still took [a silent flag](cut-link-closes-a-hidden-page.md) as unraised, which a later fix ended.

**Test.** `a_writer_closes_no_stalled_place_that_a_flag_may_tell_of`. One run of the tester's script had no such shop among 200.

**Cost.** Such a page takes a round trip more. A copy that is restored beside a stalled flag leaves each stalled place unread, so [its events wait](empty-place-stops-events.md) from the first one on. The wallet's store has one more value.

## What 0.4.0 left open

Any other store takes a stalled flag as unraised. It is wrong if it did not run during the first stall, as a standby or a backup, and that flag is the only one that the other copy could raise.
`neither_does_one_that_was_away_while_that_flag_was_raised` is expected to fail.

**Rejected on paper.** Closing nothing while a flag is stalled. A cell has one of a wallet's flags twice as often as it has any one address, and each such shop would get no events, after a single stall and with a single server.
