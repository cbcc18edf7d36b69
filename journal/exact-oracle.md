# The last failing seeds: fixing the product, or making the oracle exact

**Problem.** Two searches of 100,000 seeds had left 14 failures, and one part that never ended. Half of them had a guess that blamed the oracle. An oracle that
is loosened on a guess proves nothing afterwards. So each seed was replayed on the product as it had failed, with only the oracle changed or a line of
debugging added, until the cause could be seen. Seeds below 2,000,000 first failed at `609425f`, and all replayed at `85511e3`.

## The product

| Seed | Check | Cause | Now |
|---|---|---|---|
| 1007154 | `slow_burn` | Half of a conflict that only a non-member had copied | [Strays](conflicts.md#strays) |
| 2000190 | `stuck` | A second copy of a node dropped five cells, and was stopped. Neighbours keep the highest count of drops that they have heard, and ignore a report with a lower one. The first copy had the same log and a count of 1. So it looked healthy, and was never heard in a handover again. One more loss stalled a cell | A lower count starts the comparison afresh, as a new disk does |
| 2003756 | `stuck` | Two stand-in disks and a liar evicted a node, with `f = 1`. One honest node adopted that on their word. Then the real disks came back and the liar fell silent. That node had no certificate to show, and kept another roster for good | A near node that adopts a fact without its certificate asks the jury for it |
| 2057214 | `stuck` | In a fleet of 6 with room for one to stand aside, two did so at once. The 4 that were left could spare nobody, so both came back. The jury's back-off then kept them in step until the seed ended | One waits while the fleet could not do without it and the earlier leavers too |

Each has a test that fails without its fix. For 2000190, `status` named only the dead node as unheard, and we first looked for a fault in the views.

For 2003756 we also considered signing the answer "I hold it", so that the words are a certificate at once. That leaves no gap of a round trip. But the
holders that are asked first are the informer's group, and a certificate is counted in the seat's. It would also cost a signature for each fact in a catch-up.

## The oracle

| Seeds | Check | What was shown | Now |
|---|---|---|---|
| 2047738 | `blind_successor` | A restarted node took three departures in one turn. After two of them its group was {8, 3, 7, 9}, with both liars. A trace of the closure rule showed it sealing on those two voices, counted in that group | The oracle replays each change of a turn |
| 1026428 | `forged_seat` | The same, with a forgery as the next fact | The same |
| 2059008 | `parents` | Two honest members had spoken, and the third word came from a second copy of a member. Copies' words were dropped, so the spend never counted as saved | They count for their seat, as an old disk's do |
| 2068196 | `spoke_beside_rival` | The oracle noticed a change of disk by the length of the log. The stand-in and the real disk both had 2 entries, so the stand-in's burn was held against the real one | It is told of the change, and reads the new disk's burns |
| 1045918, 1060990, 1064558, 2021774, 2082878 | `stuck` | All were stuck before their storms began. A member should stand aside, and over `f` liars near it ignore its notice. The manual lists that limit | Excused only while the oracle sees those liars stay mute, and finds them placed as the rule says |
| 1047762 | `unavailable` | A cell had reopened 2 s before, and the reader's host still listed it | A new check, `stale_hole`, gives nodes 22 s to unlist it. Then a host with no such list reads, once |

**Wrong guess: drop a seed as soon as any roster passes through a bad group.** That is what the premise says, and it made all of these seeds pass. But it also
dropped 1047762, whose failure had nothing to do with that group. So such a group now excuses only the node that had it, only the four checks that believing `f+1`
liars can fail, and nothing that follows a forged seat. It excused no seed in the first 50,000.

**Should the product trust such groups at all?** It could adopt a batch as one change. That gains nothing against liars: they can tell a laggard
any subset of the true facts, which honest holders then confirm, and it has that roster for as long as they like. "In any honest node's eyes, however out of date" therefore covers
every subset of facts that a laggard can be fed, and not only the rosters that the fleet as a whole went through.

**Two earlier loosenings were taken back.** A crowded fleet had 4 s of grace at any time, for a lost proof or a far change. A node that crowds a group now looks at far changes at once, and
proofs are lost only before the healing. So 1 s is left, which the proofs' own round trip needs. The hunt for `only-newcomers-catch-up` had grown to 20,000 seeds, because a milder check ended most of them early. With that check switched
off it has 2,000 again, and needs 2.

Three new mutants keep the excuses narrow: `notice-for-ever` stays for `f` mute liars instead of `f+1`, `never-aside` never goes, and `stale-hole` never unlists. The first needed 50 to 80 seeds
with machines, and now has a directed test. The last was caught by luck in a script for another rule, survived once that stalled less long, and now has its own.

## The part that never ended

Nothing hung. We ran its 1,563 seeds one by one, and all passed. Three took 14, 60 and 133 s of CPU on a crowded machine, where a seed takes 0.7 on average. The last, 2088590, has `f = 3` and 36 founders on 10 machines,
loses more than the premise allows, and sends 1.6 million messages while it waits out the 10 minutes. Searches now hand out 20 seeds at a time, each piece with its own time limit.

## The searches since

| Seeds | At | Ran | Failed |
|---|---|---|---|
| 3,000,000 on | `f84fbab`, with the fixes above | 50,000 | 0 |
| 3,100,000 on | `f46dbf8`, with small views and warm standbys | 50,000 | 0 |
| 3,200,000 on, and 3,300,000 on aged | `c6c7552` and soon after, with quick eviction and far left facts ending | 1,820 and 500 | 0 |
| 4,000,000 on | `93ac966` | 97,220 of 100,000: one slow VM ran out of time | 6 |
| 5,000,000 on | `55dbb08` | 100,000 | 3 |
| 6,000,000 on | `c9e75f0` | 20,000 | 0 |

In the last three, the last fifth was aged. One seed in each of the two large ones was excused by a group that lasted under a turn.

| Seeds | Check | Wrong | Cause | Now |
|---|---|---|---|---|
| 4011102, 4031902, 4049758 | `stuck` | The product | A cell never sealed. We read 4031902: it owed a view that a later base should have excused | They pass since `3e501d1`, which doubts a base less often. We did not trace the other two to that rule |
| 4007256 | `stuck` | The product | A leaver's members had all retired, moved or fallen silent. An evicted node turns to the seeds when its petition is ignored, but a retired one has no petition | It does so once it has heard fewer than `f+1` neighbours for a grace period |
| 4091342, 4096462 | `stuck` | The product: our own fix for 2057214 | Each fleet had 6 members and a liar, and an honest member gave notice for ever. It waits for an earlier leaver, and nothing bounded that wait | It waits for 2 minutes, twice as long as an honest leaver waits for its standbys |
| 5016656 | `blind_successor` | The oracle | It adds a node's word to itself when a mark needs it. It added that word to an old group, although the node had got its mark after that group was gone | The present group is tried first. The spend then shows as saved by the three that did speak |
| 5075726 | `stuck` | The simulator | It chose a machine that could be spread, and then waited 30 s for the fleet to settle. By then there were 5 members, and no such promise | It waits, and then chooses |
| 5093660 | `balance` | The oracle | A node vanished from a fleet of just one group, which cannot evict it. 6 ms later the oracle found the network whole, and forgave the loss. Then the liar returned to that group | A vanished node stays lost while it is a member |

**Wrong guesses.** We had foreseen the liar that gives notice for ever, and judged it too rare to meet: two searches of 50,000 agreed, and the third did not. And for the stranded leaver
we first counted silent neighbours, but that left the seed stuck. It now counts those that it hears.

All three failures from 5,000,000 on were the oracle's, but a range that was used to correct the oracle is no longer fresh.

## Seeds 7000000 to 7100000

At `64e7d17` three of 100,000 fail. The table has our first impressions. The causes were found later: [7048606](bugs/cell-stays-shut-with-five-disks-back.md), [7058484](bugs/sleeper-never-asks-the-seeds.md) and [7087694](bugs/oracle-counts-a-forgiven-loss.md), whose spend was in fact never saved.

| Seed | What the trace shows |
|---|---|
| 7048606 | Cell `110*` owes views whose members 3, 6 and 15 it has not heard. All three had their disks replaced within 2 s, and 15 then stayed down. 3 and 6 run, stand aside, and are themselves stalled there. Either the view has lost too many disks and the oracle misses it, or two nodes that could speak wait for each other. |
| 7058484 | The copy, 15, sends only to node 5 in its last seconds. That is the liar, whose roster has six of the ten as left. The copy may have nobody honest left to ask, and then should turn to the seeds. |
| 7087694 | Node 19 is a sealed member, and has no mark of a duel's saved spend 594 s after the healing. There are no liars, and there are standbys. The key is burnt, so nobody marks it afresh, and only node 8 of the four still has the mark, which is too few to copy. Node 11 acknowledged the spend at 5 s, and had its disk replaced at 8 s. A proof or an audit that rests on that mark would not find it. |
