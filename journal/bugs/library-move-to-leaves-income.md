# The library's `move_to` left income behind

**Found by** an independent tester (a model).

**How it showed.** Just after `open`, it moved 100 of 1,000 and said `Ok`.

**Cause.** It read the log, and no inbox.

**Fix.** It syncs first, and fails if that may have missed something. See [one count of all](../one-count-of-all.md).

**Test.** `the_librarys_move_takes_the_income_that_came_while_the_wallet_was_closed`.

**Cost.** A sync.
