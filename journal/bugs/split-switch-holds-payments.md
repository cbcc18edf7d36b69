# A half-made switch of level holds payments beside two dead members

**Fixed in 0.7.0,** before any real switch. It broke the promise that no payment fails in an upgrade.

**Found by** an independent tester (a model) of the operator's tools, on real nodes of an overloaded machine.

**How it showed.** All nodes were killed as the first switched, and two stayed down. In 4 of 22 rolls a payment waited for 46 to 136 s, the longest beside a straggler.
In another a `send` failed with "frozen in a stalled cell", and paid nothing. Each switch finished by itself, and the audits were sound.

**In virtual time,** with 4 seeds for each row, two members dead and the rest restarted:

| Nodes | Had switched | The payment took | A cell was listed as stalled |
|---|---|---|---|
| 7 | 1 or 2 | 72 to 74 s | Never |
| 9 | 1 or 2 | 71 to 77 s | After 31 to 33 s |
| 7 | 3 | 0.5 s | Never |
| 9 | 3 | 0.5 s, but once 52 s | That once, after 43 s |

It needs no power cut: two deaths and late pongs do it too.

**Cause.** A node that has switched is lost to its groups until the rest follow, so with two dead they are a member short. The rest no longer find the level due, since two are silent,
and one or two that have switched may be liars. They followed after a minute, and one more for each straggler. A stall is listed after half a minute, and a wallet refuses to pay from a listed cell.

| Tried | Result |
|---|---|
| A sealed node whose count has nobody behind does not wait the minute | Without a restart the wait falls from 70 to 18 s. A restarted node is unsealed, so the tester's case stays at 72 s. |
| No node whose count has nobody behind waits it | Every wait among 9 nodes is at most 22 s, and nothing is listed. Not taken, see below. |

By reading, the second lets one liar bring on the switch while the hearing of an evicted straggler still needs that straggler, or while stragglers are silent for one count.
That can stall a cell until their operators upgrade, where this bug costs minutes. It also leaves the waits beside a straggler as they are.

**Fix.** Both attempts guessed whether a claim was true. Now a node switches only on the signatures of 3 members of one group, stores them with its level, and shows them to its neighbours and to whoever asks.
So one node is believed at once, and no liar is. The minute's wait is deleted, with its four rules on who may follow.

**Tests.** `a_switch_that_one_member_has_made_holds_no_payment_beside_two_dead_ones` and the one after it, in `crates/node/tests/node/levels.rs`. Both failed before.
Four tests of split switches in `crates/membership/src/tests/levels.rs` allowed 180 to 300 s, and now allow 10.

**Cost.** One more round trip before the first node switches, and 228 bytes in each store. A word cannot be taken back: once one honest node has found the level due, two liars in its group can make the switch at any later time.

**What is left.** A proof counts only where its group is known. If a far group loses a signer before a neighbour has seen the proof, that neighbour waits until 3 of some group find the level due again. This was found by reading.
