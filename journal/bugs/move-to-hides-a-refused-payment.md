# `move-to` did not say that a waiting payment was refused

**Found by** an independent tester (a model).

**How it showed.** It had the order refused, moved the money, and exited 0 in silence.

**Cause.** It woke the orders and never told of their ends.

**Fix.** It prints `NOT PAID`, as `sync` and `send` do. See [one count of all](../one-count-of-all.md).

**Test.** `a_move_tells_of_a_waiting_payment_that_it_has_had_refused`.

**Cost.** None.
