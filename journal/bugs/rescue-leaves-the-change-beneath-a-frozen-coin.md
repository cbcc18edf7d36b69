# A rescue leaves the change of a paid plan beneath a frozen coin

**Found by** [an independent tester (a model)](../testing-the-rescue-of-plans.md).

**How it showed.** A plan merges 500 and 400, splits that, and pays 100 twice. All is final, but the last home has the plan without its ends. The freeze also hides the coin of 500.
A rescue from the words counts all 900 as left, though 200 are paid. It does not move the change of 700, whose key and parent lie in working cells.

**Cause.** Each transaction of a trip waits until its parents are seen to be final, and the merge cannot be until its cell reopens. That the split's spend is saved proves it, but nothing uses that.

**Fix.** In a rescue, a coin's saved spend marks the open transaction that made it as final, and that one's ancestors too. Nodes save a spend only on its parents' settles. One of the maker's own coins must have signed it.

**The first fix lacked that last condition, and was wrong.** Two rivals with one lead coin and equal change have the same change key. So a payment that had lost was called sent, and its other coin was forgotten.
An independent tester (a model) found that, and wrote the cure and its four tests, which follow the one below.

A reviewer then read that none of the maker's coins may have signed a rival either, which is now checked.

**If every coin of the maker is hidden,** 0.7.0 left its change behind. Each open transaction is now also asked after by itself: it is final if its settles are saved, or the stalled cell repeats them, whatever hides its ancestors.
An ancestor that stays hidden counts as `unknown`, and no longer as frozen. `the_change_of_a_payment_whose_only_coin_is_frozen_is_moved_or_else_unknown`, in `crates/wallet/tests/wallet/rescues/reports.rs`, has both.

**Test.** `the_change_of_a_trip_that_was_paid_is_moved_though_its_first_coin_is_frozen`, in `crates/wallet/tests/wallet/desks/rescues.rs`.
