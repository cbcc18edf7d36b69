# A seat that runs on another disk

**Problem.** Three of 7 nodes were started once on empty stores, and then on their real ones. The group never reopened, and
`status` named no stall.

An empty disk waited 8 s for a base, and then took a new incarnation regardless. That did two kinds of harm:

1. The real disk then found an incarnation that it had never asked for, took itself for an old copy, and dropped its lists.
2. Everyone now owed a view with three incarnations whose disks were gone.

## Options

**Let the real disk speak for its old incarnations.** This was the first idea. It is safe in itself: the real disk is like a node
that was paused and evicted, and the stand-in is like another node at the same position. But it cures only the first harm. The
view with three stand-ins still has only 4 members that can be heard.

**Also excuse a view in which nobody sealed.** The survivors cannot know that. Let stand-ins B1, B2 and B3 seal one after another,
each hearing the one before, the real disks that are left, two liars and one honest member H, who reports but never seals.
The three and the two liars then save a spend. When the real disks return, all that H and the other honest member have seen fits the harmless
case too, in which nothing sealed. To tell them apart, a stand-in would have to leave word with a majority before its first vote in each
cell: a new durable record and a new rule in the closure, which guards the money. Rejected on paper.

**Keep the incarnation from the stand-in.** Chosen. No rule of sealing or voting changes.

## Why it is safe, and why it reopens

The change only removes behaviour. A stand-in without an incarnation neither votes nor reports, and that was already so. Its
one new act is to ask for the old incarnation's eviction, which the jury could always have done. So every schedule is one that the old rules
allowed, with a slow announcement and an eviction in it.

A stand-in leaves no stamps, so the jurors keep those of the real disk. An old backup is exposed by them as before, whatever was
started in between, and then waits like an empty disk. The real disk is not exposed, and goes on with its lists as an evicted node does.

A stand-in takes over only once 5 members have sealed in its present view. The last of three to start finds only 4 others, unless
a stand-in or a newcomer has sealed before it. In that case the group did work without the three real disks, spends may have been saved
meanwhile, and the real disks are old backups indeed. The stand-ins' disks then reopen the group, by the same rule.

## What the first versions missed

| Guess | What happened | Change |
|---|---|---|
| A base shows that the group works. | With starts 120 ms apart, the first stand-in had its base before the others began, and took over in a group that was shut by then. | It also counts the members that are missing now. Stand-ins tell each other at once. |
| That count is enough. | Found on paper: it falls again when stand-ins step out and are replaced, though the cell stays shut. | The release must be in the present view. |
| Waiting harms nobody. | Found on paper: the three also sit in healthy cells, which would run on 5 or 6 members for good. | A stand-in steps out. |
| The jury keeps a fleet from falling below 7. | Three of 9 stepped out in the same instant, and a stand-in became a member. Each juror backs only two, but not the same two, so all three can pass. The short fleet then calls a stand-in in. | They go in order of position, and count those before them. |
| Its own cells are all that matter. | Found on paper: a newcomer can displace the seat from the stalled group. | It also waits where a reported view names it. |
| A pong shows that an absent node is back. | `status` once said that all was well. The likely cause is a pong that overtook the word sent with it. | A pong cancels only a word that is over 0.5 s old. |

Each rule has a mutant, from `impatient-empty-disk` to `unspoken-absence`. The handover search passed 2,600 schedules with this fault.
With the wait taken out, 45 of its first 200 got stuck.

## The price

A node whose disk is really lost, beside a cell that is stalled for good, would never be a member again. A timer would end
that, and would silently end the cell's last chance too. Only the operator knows whether the disk exists, so
`node give-up-store` asks them.

## On real processes

One run each, debug builds on loopback. Four wallets paid in a loop. Three members of one group were killed, ran for 30 s on empty
stores, and got the real ones back. The time runs from then until a survivor's `status` showed nothing unsealed or stalled.

| Release | Nodes | Stall named | Reopened | Orders, all paid once |
|---|---|---|---|---|
| 0.2.0 | 7 | No | Not in 21 s | |
| This one | 7 | Yes | 1.4 s | 141 |
| This one | 12 | Yes | 1.0 s | 128 |
| This one | 20 | Yes | 1.7 s | 152 |

## Retired seats

A retirement and an eviction made the same left fact, so a backup of a retired key came back for free.

A last stage for retired seats would have been the plainest. But it changes the view a second time, which pauses each cell again, and
it leaves no way back for a leaver that must refill a short fleet. A new field would change a stored encoding. So the mark is the top bit of the
count of moves. It is in no view, a marked fact supersedes the eviction of the same incarnation, and stored facts read as before. The
cost is that seats which retired before the mark existed cannot be told from evicted ones.

A leaver that has asked to refill a short fleet may find that another was quicker. No jury lets it in then, yet it must not exit with
the request open. It asks for that incarnation's left fact instead.

## A hearing early in a burst

A payment took 10.4 round trips through an eviction, where the test allows 10. The trace showed a log that had been quiet, and so was
read every 6 s, with 1,650 entries from the 5 s since. The hearing read them as three pages, with a fetch after each, and the cell paused for 5.5 round
trips. A hearing now gets the long pages that a reader far behind already got.
