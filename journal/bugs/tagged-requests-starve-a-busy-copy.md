# tagged-requests-starve-a-busy-copy

**Found by** an independent tester (a model) of the fixes to wallets.

**How it showed.** Three copies each paid requests for 20 callers, at round trips of 160 ms. The longest wait of a run was 11 to 25 s. Nothing was lost or paid twice.

**Cause.** An intent over 4 KiB needs a round trip for its pieces, in which its copy may lose the turn. The next copy then spends the same coins, so the intent is drafted and stored anew.

**Earlier fixes.** [Tags were undone](../request-tags.md), which had made intents larger. Then a turn stayed *starting* while a piece was being stored. That left 9.4 s in one world of 58, and up to 20 s where pieces take 1.5 s longer.

**What was left,** from traces:

- A head with only the ends of earlier payments went out before the intent was drafted, or before its page was stored, and gave the turn away.
- A winner's 3 s counted from the term in its bid, which could be 2 s old.
- A winner that was storing did not hear that it had been outbid. It was then taken to have wasted its turn, and went to the end of the line.

**Fix.** [Each of those](../far-turns.md) is mended. Ballots and heads are as they were, so copies of 0.7.0 agree, and only are less patient.

**Tests.** `copies_with_large_intents_get_their_turns_as_soon` and `also_if_their_pieces_are_slow_to_store`, in `crates/wallet/tests/wallet/turns.rs`, were expected to fail. They have the same worlds and limits, and both now run by default.
Far copies have [a bug of their own](far-copies-wait-over-5-s.md).

**Cost.** A copy that dies while it is starting holds up a waiting one for 3 s, where it was 1 to 3. A contested leader reads the log while it stores.
