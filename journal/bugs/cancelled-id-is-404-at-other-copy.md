# cancelled-id-is-404-at-other-copy

**Found by** an independent tester (a model) of the record of clients' requests.

**How it showed.** After `cancel` had exited 0, another copy answered 404 for the id.

**Cause.** A third copy's bid made the log's last entry read as open, and a look passed over an open cancel.

**Fix.** A copy with the seed has such an entry decided. A watch-only one says that it cannot know.

**Test.** `a_look_does_not_pass_over_a_cancel_that_a_bid_has_left_open` in `crates/wallet/tests/wallet/fates.rs`.

**Cost.** Such a look takes the turn and writes a head.
