# A stalled home hid a fresh address from a view key

**Found by** an independent tester (a model) of clients' records.

**How it showed.** `address --fresh` was the last command of a seed, and one home of its log stalled later. A view key never saw the money at that address.

**Cause.** Two homes had the last head, and no later head counted it. With one of them gone, its record read as open.

**Fix.** That of [the same blindness without a stall](watch-only-wallet-goes-blind-after-a-fresh-address.md).

**Test.** `and_whichever_home_stalls_afterwards`, in `crates/wallet/tests/wallet/open_records.rs`.

**Cost.** None beyond that one.
