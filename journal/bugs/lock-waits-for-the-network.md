# Lock did not lock for a whole outage

**Found by** an independent tester (a model) of the fixes to the page.

**How it showed.** An outage began while a payment was being saved. After "Try to cancel" and Lock, the wallet was hidden, but the page kept its token or keys until the outage ended.

**Cause.** A regression of [an earlier fix](reload-strands-a-kept-cancel.md). Lock waited until each cancel was confirmed or listed. In an outage, one for a payment that is being saved, or that never reached the wallet, is neither.

**Fix.** Lock also goes ahead once the wallet has answered for 4 s on end, during which the cancels are repeated. So only a server that cannot be reached holds it longer. Undoing the earlier fix would have let a cancelled payment be paid again.

**Test.** `page_cancels::lock_does_not_wait_for_the_network_to_confirm_a_cancel` in `lab/thistle-lab/tests/shop`.

**Cost.** Such a Lock takes about 4 s. A cancel that is turned away or lost throughout them, while other requests are answered, is repeated only after the next unlock.
