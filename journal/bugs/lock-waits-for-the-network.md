# Lock did not lock for a whole outage

**Found by** an independent tester (a model) of the fixes to the page.

**How it showed.** An outage began while a payment was being saved. After "Try to cancel" and Lock, the wallet was hidden, but the page kept its token or keys until the outage ended.

**Cause.** A regression of [an earlier fix](reload-strands-a-kept-cancel.md). Lock waited until each cancel was confirmed or listed. In an outage, one for a payment that is being saved, or that never reached the wallet, is neither.

**Fix.** Lock waits out one request for each such cancel. After 25 s the wallet answers that the outcome is unknown, and by then it has stored the cancel.

**A first fix** went ahead once the wallet had answered other requests for 4 s. A cancel that was turned away throughout them waited for the next unlock, and its payment went through.

**Test.** `page_cancels::lock_does_not_wait_for_the_network_to_confirm_a_cancel` and `lock_waits_for_a_cancel_that_is_turned_away_while_all_else_is_answered` in `lab/thistle-lab/tests/shop`.

**Cost.** The wallet is hidden at once, but the page keeps its token or keys for 25 s for each such cancel, and for as long as one is turned away.
