# tagged-requests-starve-a-busy-copy

**Open** in part.

**Found by** an independent tester (a model) of the fixes to wallets.

**How it showed.** Three copies each paid requests for 20 callers, at round trips of 160 ms. The longest wait of a run was 11 to 25 s. Nothing was lost or paid twice.

**Cause,** by reading. An intent over 4 KiB needs a round trip for its pieces, in which its copy may lose the turn. Tags made intents larger, and their records went ahead and used up the turn.

**Fixed.** [Tags were undone](../request-tags.md).

**What is left.** Without tags, the tester measured longest waits of 5 to 13 s, and up to 15 s with long ids and full memos.

**Test.** `copies_with_large_intents_get_their_turns_as_soon` in `crates/wallet/tests/wallet/turns.rs`, expected to fail. No fix of the rest was tried.
