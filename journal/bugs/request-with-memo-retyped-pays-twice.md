# request-with-memo-retyped-pays-twice

**Found by** an independent tester (a model) of clients.

**How it showed.** `send REQUEST --memo rent` timed out, and the same with an `--id` paid both. So did two other ways to add or leave out a memo and an id.

**Cause.** The request's id was derived before `--memo` was merged in, and again after it for the comparison. A request was the twin of an id only with an equal memo.

**Fix.** One function, `Asked::may_repeat`, decides from the request as it was given. Only two ids of the user's own, or a request with other terms, make two payments. A paid request with a new memo is told as paid, and not as a reused id.

**Test.** `a_request_that_waits_is_not_paid_again_with_a_memo_or_an_id_added_or_left_out` in `crates/thistle/tests/commands/untold.rs`.

**Cost.** While a request is untold, the same amount to its bare address is refused, even with an `--id`.
