# tagged-requests-starve-a-busy-copy

**Open** in part.

**Found by** an independent tester (a model) of the fixes to wallets.

**How it showed.** Three copies each paid requests for 20 callers, at round trips of 160 ms. The longest wait of a run was 11 to 25 s. Nothing was lost or paid twice.

**Cause,** by reading. An intent over 4 KiB needs a round trip for its pieces, in which its copy may lose the turn. Tags made intents larger, and their records went ahead and used up the turn.

**The first fix.** [Tags were undone](../request-tags.md).

**What was left.** Without tags, the tester measured longest waits of 5 to 13 s, and up to 15 s with long ids and full memos.

**The second fix.** A head with the small records ahead of a large intent said that its writer was working or resting, so a rival took the turn before the piece was stored.
The turn now stays *starting* until then. In six worlds the longest wait was 3.0 to 3.5 s. One of them had given 17.7 s just before, though with an older wallet.

**What is left.** In 20 longer worlds one wait was 9.4 s, where the test allows 8.2. Its cause was not traced.

**Tests.** `copies_with_large_intents_get_their_turns_as_soon` in `crates/wallet/tests/wallet/turns.rs`, which is expected to fail and runs only with `--ignored`, and
`small_entries_do_not_give_away_the_turn_that_a_large_one_waits_for` in `crates/log/tests/log/turns.rs`.
