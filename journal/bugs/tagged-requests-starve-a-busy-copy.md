# tagged-requests-starve-a-busy-copy

**Open** in part.

**Found by** an independent tester (a model) of the fixes to wallets.

**How it showed.** Three copies each paid requests for 20 callers, at round trips of 160 ms. The longest wait of a run was 11 to 25 s. Nothing was lost or paid twice.

**Cause,** by reading. An intent over 4 KiB needs a round trip for its pieces, in which its copy may lose the turn. Tags made intents larger, and their records went ahead and used up the turn.

**The first fix.** [Tags were undone](../request-tags.md).

**What was left.** Without tags, the tester measured longest waits of 5 to 13 s, and up to 15 s with long ids and full memos.

**The second fix.** A head with the small records ahead of a large intent said that its writer was working or resting, so a rival took the turn before the piece was stored.
The turn now stays *starting* until then. In six worlds the longest wait was 3.0 to 3.5 s. One of them had given 17.7 s just before, though with an older wallet.

**What is left.** In one of 58 longer worlds a wait was 9.4 s, where the test allows 8.2. In the others it was at most 5.7 s. If pieces take 1.5 s longer to store, it reaches 20 s.

**Its cause,** from a trace of that world. The copy won a turn every 2 s, but each time late in the second. Its first head went out before it had drafted the large intent, and so claimed only the rest of that second.
A rival had bid by the time that the piece was stored, and the copy drafted the intent again in its next turn.

**Tests.** `also_if_their_pieces_are_slow_to_store` in `crates/wallet/tests/wallet/turns.rs` is expected to fail. So is `copies_with_large_intents_get_their_turns_as_soon`, which runs only with `--ignored`.
`meanwhile_none_waits_10_s_in_20_long_runs` fails if the bug gets worse than the README says.
The second fix has `small_entries_do_not_give_away_the_turn_that_a_large_one_waits_for` in `crates/log/tests/log/turns.rs`.
