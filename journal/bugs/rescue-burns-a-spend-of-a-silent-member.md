# A rescue can burn a coin whose spend only a silent member has (partly open)

**Found by** an independent tester (a model), by reading.

**How it shows.** A copy dies when its spend has reached one or two members, which have not passed it on. The last home lacks the intent, and so does the folder that rescues.
The rescue hears 5 denials and sweeps the coin. Its key has then signed twice.

**Fix, for a slow member.** Before it sweeps, a rescue asks every member about every coin, and waits until the read times out after 15 s. A coin whose spend any of them shows is not swept.

**Cost.** One more read for each coin. Those with a dead member take the whole 15 s, 16,384 at a time. It was 256, so that 10,000 such coins added 10 minutes.
The client sends a group's next read once a majority has answered, and a read's time-out begins only when it is sent. `a_thousand_coins_wait_for_their_silent_members_together` has the case.

**What is left.** A member that has the spend and stays silent for those 15 s. The coin is swept, as before.

**Why no rule is better.** Take six denials and one silent member. In one world that member is honest, cut off, and has the spend. In the other it is a liar or dead, and the coin has signed nothing.
Both are within the premise. The rescue gets the same replies in both for as long as the partition lasts, which has no bound. So a rule that ever moves the coin in the second world signs twice in the first.

| Rule | A slow member has the spend | A cut-off one has it | A member is silent for good |
|---|---|---|---|
| 5 denials, as it was | Signs twice | Signs twice | Moves |
| 7 denials, as for the coins of a known intent | Safe | Safe | Withholds every coin of its groups until it is evicted, which a liar that ignores only wallets need never be |
| **7 denials, or 5 and a time-out** | Safe | Signs twice | Moves after 15 s |

Seven denials would not end the burn either: a liar that alone has the spend can deny it, and show it later. And a rescue runs when many nodes are gone, so silence is common, while such a spend is rare.
An open intent is evidence that its few coins may have signed, so those do wait.

**Tests.** In `crates/wallet/tests/wallet/rescues.rs`, `a_coin_with_no_known_intent_is_not_swept_beside_a_spend_that_one_slow_member_has` has the fix.
`nor_beside_one_that_a_silent_member_has` is the first world, and is expected to fail. `a_silent_member_withholds_no_coin_without_an_intent` is the second.
