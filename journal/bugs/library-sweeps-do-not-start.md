# The library's sweeps did not start

**Found by** an independent tester (a model).

**How it showed.** `pay_all`, `sweep` and `move_to` did nothing until their reply was awaited.

**Cause.** Their steps ran inside the reply.

**Fix.** Each is one job on the wallet's thread. See [one count of all](../one-count-of-all.md).

**Test.** `the_librarys_calls_for_all_begin_although_nobody_awaits_them`.

**Cost.** None.
