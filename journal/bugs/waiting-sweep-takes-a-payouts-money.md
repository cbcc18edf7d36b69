# A waiting sweep took a payout's money

**Found by** an independent tester (a model).

**How it showed.** Another copy opened a payout while a sweep waited. The sweep was paid, and the payout failed for lack of funds.

**Cause.** Payouts were counted only for a new sweep.

**Fix.** They are counted again as it is proposed, and it is refused if it would take their money. See [one count of all](../one-count-of-all.md).

**Test.** `a_sweep_gives_way_to_a_payout_that_is_opened_after_its_count_but_a_move_does_not`.

**Cost.** None.
