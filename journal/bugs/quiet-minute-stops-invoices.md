# After a quiet minute, a shop behind a slow gateway makes no invoice

**Found by** an independent tester (a model), before any release had it.

**How it showed.** A shop's round trip to its gateway had grown by 600 ms. After 120 sales, one plain payment and a quiet minute, new invoices got 503 for about a minute. With 0.7.0 they took 2 s.

**Cause.** The timer for chores that wait for company then waited for leisure. Its time had passed, so each call to hurry them took them for as good as sent. And each earlier timer, one for a sale, took a turn at leisure before it saw that it had no work.

**Fix.** A wallet has one such timer, which ends when it is replaced or the chores are sent. Any hurry replaces one that would wait for leisure. It costs nothing that we know of.

**Tests.** `a_new_invoice_does_not_wait_for_leisure_with_the_chores_before_it` and `chores_that_were_hurried_hold_up_no_later_upkeep`. Both failed without the fix.
