# cancel-does-not-free-daily-limit

**Found by** an independent tester (a model) of shops.

**How it showed.** A payment that was lost with its store, and cancelled at another copy, stayed charged.

**Cause.** The tally asked only for this copy's own refusals.

**Fix.** It [asks the log](conflict-uses-up-daily-limit.md).

**Test.** `a_cancel_at_another_copy_frees_the_charge_of_an_order_that_is_lost` in `lab/thistle-lab/tests/shop/fates.rs`.

**Cost.** None.
