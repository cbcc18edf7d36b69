# A rescue burnt a coin whose spend only a silent member had

**Found by** an independent tester (a model), by reading.

**How it shows.** A copy dies when its spend has reached one or two members, which have not passed it on. The last home lacks the intent, and so does the folder that rescues.
The rescue hears 5 denials and sweeps the coin. Its key has then signed twice.

**Fix, for a slow member.** Before it sweeps, a rescue asks every member about every coin, and waits until the read times out after 15 s. A coin whose spend any of them shows is not swept.

**Cost.** One more read for each coin. Those with a dead member take the whole 15 s, 16,384 at a time. It was 256, so that 10,000 such coins added 10 minutes.
The client sends a group's next read once a majority has answered, and a read's time-out begins only when it is sent. `a_thousand_coins_wait_for_their_silent_members_together` has the case.

**Fix, for a silent one.** 0.7.0 then swept the coin. It is now withheld and reported as `at_risk`, and only `--risk-burns` sweeps it. The report does not name the members.

**Why the owner must choose.** Take six denials and one silent member. In one world that member is honest, cut off, and has the spend. In the other it is a liar or dead, and the coin has signed nothing.
Both are within the premise. The rescue gets the same replies in both for as long as the partition lasts, which has no bound. So a rule that ever moves the coin in the second world signs twice in the first.

| Rule | A slow member has the spend | A cut-off one has it | A member is silent for good |
|---|---|---|---|
| 5 denials, as it was | Signs twice | Signs twice | Moves |
| **7 denials, unless the owner takes the risk** | Safe | Safe | Withholds every coin of its groups until it is evicted, which a liar that ignores only wallets need never be |
| 7 denials, or 5 and a time-out, as in 0.7.0 | Safe | Signs twice | Moves after 15 s |

A liar that alone has the spend can still deny it, and show it later.

**A payment with unknown coins.** Only the first coin's spend names the others. If only a later coin had signed, a rescue from the words swept the first, and the signed coin was stranded for good.
While such a spend has no saved settle, all coins are now at risk, so that the folder with the plan can finish it.

**Tests.** In `crates/wallet/tests/wallet/rescues/mod.rs`: `a_coin_with_no_known_intent_is_not_swept_beside_a_spend_that_one_slow_member_has` and the two after it, and `while_a_coin_has_signed_a_transaction_with_unknown_inputs_none_is_swept`.
