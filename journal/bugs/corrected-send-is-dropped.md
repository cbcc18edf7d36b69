# A corrected `send` was dropped, and `sync` paid the wrong address

**Found by** an independent tester (a model) of the clients.

**How it showed.** In an outage `send WRONG 40 --id rent` timed out. So did `send RIGHT 40 --id rent`, which said that any `sync` goes on with it. The `sync` paid WRONG, and said nothing.

**Cause.** The second request waited in memory for the first order to end, and the time-out reported the first order's state as its own. See also [the library's case](unfinished-does-not-go-on.md).

**Fix.** `send` compares its terms with the id's waiting order before it wakes any, and fails with the advice to cancel. So the slip can still be stopped after the network is back.

**Test.** `a_send_that_corrects_a_waiting_one_is_told_in_time_to_cancel_it`.

**Cost.** Such a `send` no longer finishes the earlier order.
