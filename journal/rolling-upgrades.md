# Rolling upgrades

**The problem.** Up to 0.4.0 a node took a member of another wire version for dead. Three scripts on real processes showed what independent operators would get. [The manual](../docs/levels.md) has the rules that replace that.

| From 0.4.0 | Before | Now | All at once |
|---|---|---|---|
| 3 of 7 seeds upgrade, in 30 nodes | Neither release restores a wallet, in 5 tries each | 0.4.0 restores 5 of 5 | |
| 28 of 35 upgrade, 6 to 15 s apart | The roster shrinks to 7. No wallet pays, and there is no way back | **It still shrinks to 7.** The old wallet pays, and the 28 wait | The new wallet pays |
| 27 of 30 do, and the last 3 are switched off | All money is frozen | **It still is,** until the three return | All pay within 2 s |

The last two cannot be mended, since it is 0.4.0 that evicts. So 0.5.0 is one more flag day, and carries what later releases need to have none.
A stop that was spread over a whole minute, 12 nodes 5 s apart, cost one eviction, which healed when the ninth node came.

**The wait is gone since 0.7.0.** A node of 0.5.0 or 0.6.0 on a store of 0.4.0 changed nothing until two thirds had come. That took 350 lines, and 190 of tests, for one minute in a network's life.
Such a network now goes through 0.6.0. The stores still open, at once and with no way back.

## Options that lost

| Option | Why |
|---|---|
| 0.5.0 starts as a whole 0.4.0 node | Two wallets and two ways of copying would stay for good. |
| It answers only 0.4.0's pings | Seats stay, but a group stalls at its third upgraded member, and its jury can no longer evict the dead. |
| New rules start on a date | Nothing knows how many have installed them by then. |
| A level in every request | A new request is a new variant anyway, and a refusal needs only its id. |
| The lab's level behind a Cargo feature | A build of the workspace would switch it on in the product. It wraps the node, the store and the wallet's host instead. |

## What changed from the first design

All but the last came from working the design through, before it was built.

| First design | Its fault | Now |
|---|---|---|
| A node switches by its own count | It is then unsealed until its group has counted too, which could be hours. Two such and a dead member stall a cell | Its count is a vote. Three in a group switch it, and it sends its neighbours to that group. Without that message both tests of the switch's speed fail |
| The patrol's pings fill a window of 1,024 | 4.3 hours, in a fleet of 12 too | A count of its own, only while a level is about: one tick for up to 32 members, and 160 s at most |
| Stragglers' pongs are ignored | They would count as silent, so three in a group would have a working cell listed as stalled | Jurors endorse the eviction outright. Pongs are ignored only for petitions |
| None of 1,024 may be behind | A liar that is ready to its jurors and behind to the rest is never evicted. With 1% of those, one count in 30,000 passes | After an hour at 95% the fleet switches anyway |
| 95% | Below 20 nodes one operator blocks the switch for good | A small fleet may leave an eighth, and 3 at most |
| A waiting node asks 32 members | With half upgraded, 2.5% of samples pass, and 3 starters in a group start everyone. A test of 600 nodes fails with 32 | 256, drawn once |
| It answers every ping | Nodes that were evicted one by one add up to two thirds. They start, can seal nothing, and cannot go back | It answers only the members of its own roster |
| It names its version to old wallets, as any node does | Three such seeds make 0.4.0's wallets give up | It keeps silent until it starts |

A wallet gave up as soon as 3 seeds named another version. Now it does so only if nobody has answered it. The greetings in versions 1 and 2 went.

The transport is to gain acknowledgements and streams. So unknown frames are now skipped, a full datagram keeps room for a body of 8 bytes, and QUIC's first bytes are no version.

## Measured

Once each, on a shared machine.

| Run | Result |
|---|---|
| The test: 25 processes, ticks of 2 s, four wallets of two levels, on loopback | 1,966 payments, none failed, the slowest 97 ms (98 and 137 ms in two shorter runs). 11 s from the last upgrade to the switch, with two stragglers and a dead node to evict |
| 12 processes at the usual pace: 0.4.0, three nodes waiting and back, the flag day, then the lab's level with one straggler | Payments work after each. The switch came 19 s after the last upgrade |
| Membership alone in virtual time, 1,500 nodes, 45 stragglers | Evictions from 167 to 300 s, and the switch at 447 s. It reached all in 1.3 s, and no group was split for over 0.3 s |

Six rules were taken out, and a test failed for each: the third word, the bar on stragglers, the message to neighbours, the level of a hearing, and the waiting node's sample and silence.

**Not tried:** a switch in the simulator's storms, or among more than 1,500 nodes. The lab's level changes messages and rows, and no rule about money.

## Where a new network begins

Level 2 came with 0.7.0, and a founder must know whether its network began at 1 or 2.

| Option | Verdict |
|---|---|
| At its program's highest level | A late founder of a network of 0.6.0 would switch alone, with no proof. Three would switch their group. |
| At 1, and switch after 15 s | Every new network would seal twice, and every test would cross a switch. |
| A field in the network file | Wallets of 0.6.0 refuse a field that they do not know. |
| In genesis's digest of the founders | Chosen. Only founders open that digest, and one of 0.6.0 refuses a network that it could not serve. |

## A switch that few had made

An independent tester (a model) cut 3 of 7 nodes off between their two counts. They alone switched, and one died. The other two were too few to be believed, and the four
behind never found the level due, since a fleet of 7 cannot evict its silent member. All money was frozen with one node down.

| Option | Verdict |
|---|---|
| Count a silent member as what it last said | A restart forgets that, and restarted nodes are also unsealed. |
| Signed words, so that one node can prove the switch | Whole, but it adds signatures to frozen bytes, and a stored certificate. Not built at first. |
| Take one member's word after a minute, if the node's own count has nobody behind | Chosen. A liar can then only bring on a switch for which all that answer are ready. |

That rule [has since been widened](bugs/straggler-keeps-a-split-switch-stalled.md) to fleets with stragglers. It still [held payments for minutes](bugs/split-switch-holds-payments.md), so 0.7.0 has the signed words in its place.
They needed no frozen byte: they are two new messages, which only nodes that speak the next level need to read.
