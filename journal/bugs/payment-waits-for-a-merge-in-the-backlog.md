# A payment that needs a merge waits for all unlogged income

**Found by** reading, in a search for more of [this kind](quiet-minute-stops-invoices.md).

**How it showed.** A shop's log lacked 900 small sales, and it had proposed merges as upkeep. A payment that needed 52 coins then waited until every sale was logged.

**Cause.** Such merges stand in the log's backlog. A payment begins no merge while others run, and counts on their change, but did not bring them forward.

**Fix.** A payment that lacks coins without them brings them forward, with the income of their coins. Later entries then wait for those too.
In virtual time the payment took 17.7 s instead of 21.7 at 8 Mbit/s, and 43 s instead of 69 at 2. That is still slow, and the rest was not traced.

**Test.** `a_payment_that_needs_a_merge_does_not_wait_for_all_income` failed without the fix.
