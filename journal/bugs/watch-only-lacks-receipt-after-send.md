# A watch-only server had no receipt after most sends

**Found by** an independent tester (a model) of clients' records.

**How it showed.** `send` exited 0 on a healthy network, and a watch-only server answered 504 for its id until the seed ran again.

**Cause.** To save a round trip, `send` left once no task was ready, and took that to mean that its last head was on its way. It often was not.

**Fix.** `send` waits until that head is decided, which costs a round trip. To wait only until it has left [failed too](../a-short-visit.md#commands).

**Test.** `a_view_key_has_the_receipt_of_every_send_that_has_ended`, in `crates/thistle/tests/commands/cold.rs`. The bug was a race, so the test was never marked as expected to fail.
