# Testing the advance

An independent tester (a model) checked [the advance](../docs/log.md#the-advance), and found no way to put two heads under one ballot.

## Why no ballot is shared

1. A run's heads have rising steps of its bid, from 1. So two heads share a ballot only if two runs lead with one bid.
2. An ordinary bid has 46 fresh random bits, and equals another or an advance only by that chance, as before.
3. A run leads with an advance only if 5 members in each of 2 homes show its ballot as their highest, and say that their vote stood until this request.
4. No head has step 0, so such a member, if honest, has just raised its highest ballot to that one. That ballot never falls, and the answer waits for the sync. So it says that once.
5. Each run has its own transport key and request ids, so no answer counts for two.
6. Two quorums share a home, and in one group an honest member. A new disk is a new incarnation, and so another group.
7. Across a change of group, a grant is like an acknowledgement of one of two conflicting spends. A [hearing](../docs/handover.md#rules) copies promises too, so its argument holds.

So it needs the same premise as a spend. A disk that has gone back unseen is one of the 2 liars. That the promises may be old does not matter to Paxos.

## Tried

`twins.rs` has the scripts. In its races, two members grant the advance to everybody, and each copy is steered to other honest members.

| Attack | Result |
|---|---|
| 65 races, with up to 20 s between the two sendings. In between: nothing, a restart, a crash before the sync, a blackout, a wiped or restored disk, a retirement or a join | At most one won, and the copies agreed |
| A backup sends it a minute after a head was stranded under it | It lost |
| A stranger sends every earlier advance, on links that duplicate | Readers missed nothing, and the owner went on |
| 100 flipped bits, one at a time | Each append was decided within 3 s |
| Level 1 | None is signed |
| 300 new seeds of the storm of copies | Passed |
| Real processes, with a passphrase, on 9 nodes: 14 rounds of three copies and an old backup that send at once, three of them with one id. Two nodes paused in every other round | The rounds' 70 sends all exited 0, and the payee had the 43 tokens that were due |

The scripts fail if 4 votes are enough, if a promise is answered before its sync, or if promises are not copied.
Those with a lost disk passed even so, so that case rests mostly on step 6.

## Found

- The file was said to show no more than the store. It also names two homes, so a reader of the folder can watch the log's writes and flood its nodes. [Privacy](../docs/privacy.md) now says so. He can also make the next `send` a round trip slower.
- `had_voted` was said to be told to one request only. It is also set in each refusal that shows a higher vote, which a client takes as being outbid. The comment is corrected, and so is a check of ours that had believed it.

## Only read, not run

Members of release 0.6.0 never say `had_voted`, so they grant nothing. A desk has no turn before the move, and the advance's ballot and homes depend on the move.
