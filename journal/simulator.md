# The simulator: what it found, and where it was too kind

**Problem.** The handover model covers one address, with no cells, disks, saved marks or real facts. Those are
where the design expected its errors. So the simulator had to run the production code, and show that it would
notice an error.

## Choices

- **An oracle that counts liars as having signed everything.** Waiting for a client to hold two certificates
  needs every message to go the cheat's way. Most mutants are caught one step earlier, when a node seals in a
  later view without a saved spend.
- **An fsync takes virtual time.** A power cut then falls between a turn's sends and its commit by itself.
- **Mutants are text replacements in a copy.** Cargo unifies features, so a mutant behind one could reach the
  product. The price is patterns that break when code moves. That happened within ten minutes, and a unit test
  now says so.

## Too kind

The first version had storms only. A node that never catches up at all, which breaks a fifth of the model's
schedules, survived until seed 66. There were two causes. Real gossip levels all rosters in a few messages, so
nodes were seldom far apart. And the oracle looked at a node only when its count of seals grew, which that
mutant's mostly did not.

Sieges, in which the simulator deals out the facts, fixed the first. Safety failures in 100 seeds of each kind,
before the oracle's fix:

| Rule left out | Storms | Sieges |
|---|---|---|
| Excusing takes `f+1` | 36 | 70 |
| Members that stay catch up | 11 | 21 |
| The answerer adopts the asker's view | 1 | 14 |
| A vote waits for the fsync | 5 | 5 |
| Catching up at all | 2 | 7 |
| A node that came and went unseals | 1 | 0 |
| Following others' lists; three rules of release | 0 | 0 |

I did not tune the search further for the last rows: the model itself needs up to 100,000 schedules for some.
Six scripted schedules catch them, and the two rules that only progress needs, on their first seed. So
**random seeds say little about release.** A new error there is likelier to be found by the handover crate's
own search, or by thought.

One mutant was at first no error at all. A released node that forgets its successors gets the same list back
at the next change of view. The rule matters only in a farewell, so that is where the mutant is.

Joins and retirements later learnt to wait for a quiet neighbourhood, which would have made storms calmer. Nine
seeds in ten turn that off.

## Bugs found

None broke safety. All stalled something for good, or lost a mark or a ticket. Most needed a fleet close to one
group's size, with a liar in it.

| Found | Cause |
|---|---|
| Nodes that changed address deadlocked | A mover was unreachable until its jury voted, and the jury could hold movers. Three more forms followed: a neighbour that was down during the announcement; a stale node whose second witness had moved; a move that one honest juror alone held. |
| 11 nodes shrank to 2, and stayed | Retirements and evictions each passed the check that a group remains. A short jury could then admit nobody. |
| A cell stayed unsealed after the roster regrew | A view with a short group was owed for ever, and needed all of its members. |
| A paid ticket never opened | Holders of its shares that joins had pushed out of the group had dropped the record, and said "not saved". |
| A saved mark was lost, twice | A restart forgot the old group, so its members' words did not add up. The first fix kept the group with each word. That missed a node that restarts before any word, so recent views are now on disk. |
| A leaver never left | It alone held a mark that could not be voted on again, and that doubt blocked its release. |
| Rosters differed for good | A liar's signature let some honest jurors certify a fact, and they then stopped voting. The rest could find no `f+1` holders in one group. |
| A ghost member stalled a cell | A node asked to return, retired and exited. The delayed request was then granted, and its farewell did not cover that incarnation. |
| Nobody could retire | One juror's lone pledge for an eviction that could never pass counted against the spare seats for ever. |
| A newly split, deep zone never sealed | Reports that owed a view over 5 bits wider than the present one were ignored, and nodes that far away did not answer. I first blamed overlapping cells, from debug output that a timeout had cut short. |
| A spend stayed marked at one member | The others had restarted, and nothing made them vote again. A standing doubt now does. |
| A handover cost up to 130 µs a message | Every message had every zone judged and every report rebuilt. A seed fell from about 1 s to 0.3 s of CPU. |

## False alarms

Each was an error of the simulator.

- It tied replies to requests by id, and nodes began to forward writes under id 0. That blamed 43 of 300 seeds
  for false marks. It now keeps every address asked under an id.
- It left out the votes of a node on an old disk, so a true mark looked false.
- Its history lacked the writes of a wallet that crashed in the middle of them, so a parent looked missing. It
  now records each spend as it is first sent.
- It compared honest rosters with one that included the liars' stale addresses.

## Excuses

Seeds once failed because a node had fallen behind with nobody left to believe, or a paid ticket was lost, and I weakened the
checks. Seeds in which only a jury had too many faulty members were excused too. All three excuses went with the fixes, in
[facts.md](facts.md) and [draw.md](draw.md).

One was added. A node vanished just after asking to go live, the network looked whole, and the node then joined a group with `f`
liars. My first correction counted every vanished node as lost for good, and a mutant survived it. Now only a node that went
live after it vanished is counted.

## What it cannot see

It used to drop a seed once any jury held `f+1` liars, although the premise speaks only of groups. So it missed
that such a jury could plant seats and evict honest nodes, which a check on real processes found. Those seeds
are now held to safety. Liars deal honestly in a draw, and tell no lie that was not
written down for them. Stores hold dozens of records, so paging and pacing of a repair hardly run. Wallets'
clocks are true.

Its fleets are small. [scale.md](scale.md) has the run of 40,000 nodes, which has no oracle.

## The first 100,000 seeds

They found one failure of safety, in seed 40382. A member listed a neighbour's slot, the coin's spend was then saved and
replaced the slot, and the member sealed with neither. We had seen that case while designing the copying, and had argued
it away: any majority still includes a member with the spend. But the rule "a sealed member lacks nothing" is what all other
arguments rest on, so the member now fetches the spend.

The other 34 were failures of progress, most of them [facts that too few nodes held](facts.md#when-too-few-hold-a-fact). We had
guessed that the cause was the jury's being no true group. It was only a part: a lone holder is stranded by any jury.

## The next 100,000

Fresh seeds found what the first had not:

| Seed, near `3bc5aea` | Found |
|---|---|
| 222706, 270562 | Safety: a wiped neighbour's empty answers [completed the copy of its old disk](copying.md). Both needed a wipe in a group that had `f` liars, which only one seed in ten allows. |
| 209308 | A saved mark died with a group that its successors had skipped. |
| 14416 | Two evictions raced, and left a fleet of 6 for good. |

So a clean range says that such faults are rare, not that they are gone.

## Progress in 100,000 seeds before 0.3.0

Five seeds were `stuck` and one `unavailable`. They have four causes.

| Seed | Cause | Wrong | State |
|---|---|---|---|
| 1087908 | An evicted node missed all news while two of its 4 members retired and one moved. The fourth was a liar. Two seeds knew better, but only a starting node asked them. | Product | Fixed: so does a node that is no member, once one jury has ignored it for a grace period. |
| 1048912 | Four of 5 members changed address, and the fifth was a liar that passed no sighting on. Two evicted seeds heard from all four, but were never told to pass that on. | Product | Fixed: a mover that is starting or unanswered tells one seed or contact at each tick. |
| 1045918, 1060990, 1064558 | A member that should stand aside gives notice, and `f+1` liars near it never answer. It takes them for a lost machine and stays, sealed and serving, since its going could bring them into one group. | Oracle | Excused, by [a narrow rule](exact-oracle.md). |
| 1047762 | A cell reopened at the healing. Two seconds later the client's host still listed it as stalled, and had spent its probe, so a read failed unsent. Nodes check their lists every 20 s. | Oracle | [A check of its own](exact-oracle.md). |

Each fix has a test in `crates/membership` that fails without it.

**Why not let every unanswered node ask the seeds?** That would also cure a member that slept while all its groups left, which now
needs a restart. But whoever holds `f+1` old seeds could then plant facts in a serving node by cutting it off. A sighting
needs no such trust, since the mover itself is asked.

**Why not let that member go after a while?** A timer cannot tell these liars from a lost machine, and a stall is worse than a crowded group.
