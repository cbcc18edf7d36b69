# From one address to many cells

**Problem.** The handover model covers one address, and in it every node follows every view. Real nodes
follow only nearby zones, and zones split and merge. The simulator runs real gossip, which spreads
facts so fast that it hides most stale views. So `crates/handover/tests` has a search of its own: real
handovers between toy nodes, six addresses a schedule, and facts in any order.

Its first 200 schedules passed. Of 40,000, at least 30 failed.

| Finding | Found by | Change |
|---|---|---|
| A farewell could cover a cell whose members never learnt that the node left. Nothing fences a farewell, so it could stand in two rival quorums. | Reading the code against the model | A leaver's ask names its left fact, and only those who hold it report. |
| A sealer trusted the groups that its roster knew at the cell's first address. Two liars who shared a group there could blind it at another address. | The search | It trusts only groups of the address being judged. |
| A stale view named a leaver that had never followed that zone, and waited for it for ever. | The search | A leaver follows 4 bits around it, and waits 2 minutes for stalled zones instead of 10 s. |
| A node exited while its incarnation was still being voted on. | The search | It sees the incarnation through first. |
| A view with fewer than `3f+1` members could not be heard with `f` of them silent. | The simulator | Nobody seals in one, so nobody needs to hear it. Leavers come back to fill the group. |
| Four nodes close together made a zone that was over 5 bits from the old group, which was not asked. | The simulator | Reach is measured in members as well as bits. |

Two of the search's failures were its own. It compared a seal with the last signer's view only, where
the model merges all signers' views. And it did not count the groups that a roster passes through
while it takes in several facts. After those changes 40,000 schedules passed.

## Options that lost

- **Trusting only a node's own list.** It is the model's rule, and the simplest. But a far node that
  many departures make a member at once has no list: at least 4 of 40,000 schedules got stuck. Such a node
  now rebuilds past views from its roster.
- **Following every zone ever followed.** The founder of a fleet that grew would ask, and rewrite its
  state, for every fact anywhere. Far lists now rest on disk. That is safe because a node owes only the
  views that it voted or reported in.
- **Letting short groups seal, with a lower threshold.** Rejected on paper: two sealers' quorums must
  share an honest node, and with `3f` members that tolerates only `f-1` faults.

## The cost of a hearing

Covering more zones with each farewell had a price that we did not foresee. Every report copied all kept
farewells, for every cell. In a simulated fleet that shrank from about 200 nodes in waves of 12, a wave
took 6 s of CPU at first and 165 s by the seventh, and real nodes stalled. Farewells are now cut to the
zone once a round, each view is divided once, and a round with many views lets reports gather. A wave
then took 4 to 6 s, down to 103 nodes.

## Why weights may excuse a view

A stage only grows, so every new fact makes its sixteenth heavier. A base *outweighs* a view if it is at least as heavy in each part
that both cover, and heavier in one. That excuses every earlier view, and some that each have facts that the other lacks. Both are
safe, because only a view that could be sealed after the base must not be excused:

1. Start at an honest base in the closed set. A view that is heard leads to its successor, through an honest reporter that spoke there, and on to that
   reporter's base if it has a later one. A view that is excused leads to an honest base that outweighs it. Unless this way runs in a circle, it ends
   at the last view that was in use, which is then heard.
2. At each step an honest node had both views, one after the other, or the second outweighs the first. So the narrowest scope on a circle would only gain
   weight along it, if it is a part or several. There is then no circle.
3. A view that is narrower than a part does not carry the rest of that part on, so a later view can be the lighter. Each disk therefore keeps the scopes of all
   its views, and each report and farewell gives the narrowest. If any in the set is narrower than a part, weights excuse nothing.
4. A liar can claim such a view. So a set that does not close is tried again without the reporters of the narrowest.

No amount of churn spoils an excuse. Only a reporter does that has had 7 live members within 1/32 of the scope, as after a fleet has shrunk to that share. A cell that needs both that
reporter and the excuse stalls. A farewell counts once the roster has the members of its view, and outweighs it.

## What keeps the pause short

| To keep it that short | How |
|---|---|
| Newcomers copy ahead | A joiner copies before it announces itself. The nodes next in line are [standbys](../docs/handover.md#standbys), and catch up once a member is silent, is about to be evicted or has given notice. |
| A leaver gives notice | It waits until those nodes say that they are ready, or have been silent for 1 s, and for 60 s at most. It also waits while its going [could stall a group](../docs/machines.md#when-a-machine-is-lost). |
| Little is left to copy | A node that is about to enter reads its neighbours' logs every 100 ms. So does any node while a log grows fast. |
| Pages do not wait for each other | If what is lacking fits in one answer, each page fetches it from its own source. Each brings its source's word for a mark. |
| A report stays good | A node's first report counts until its latest has been copied. A displaced member waits 0.7 s before its release, which voids its report. |
