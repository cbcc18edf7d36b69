# A machine's nodes share a board

**Problem.** Each node decided alone, from its roster and a memory that a restart erased. Four bugs came of that: [a crowd stayed in](bugs/crowd-stays-in.md), [turnover made one](bugs/turnover-crowds-a-large-machine.md),
[two outsiders came in at once](bugs/two-outsiders-displace-at-once.md), and [a shrunken fleet waited twice](bugs/shrunken-fleet-waits-twice-for-a-crowd.md). [Each earlier cure](machines.md#rushes) was one more guess from the roster.
But an outsider is sent no news, so its roster is seconds behind.

**Decision.** The design and its first trial are another model's.

1. No outsider displaces a member, at a provider either.
2. An outsider claims its place on a board, under a lock, counting all siblings that are in or have asked. No time ends a claim.
3. The board remembers that the machine is spread, until the fleet has under 4 machines. Its operator can overrule that.

To take away one of a machine's nodes never raises the most that it has in a group. So any subset of the claims keeps to 2. The remembered sizes, their 300 s clock and displacing are deleted. The queue stays, for nodes that share no board.

## Options

| Option | Outcome |
|---|---|
| Rules 1 and 3 with the queue alone | In the trial, 19 of 20 returning machines still had 3 in a group. |
| The board lists departures too, and an outsider needs room with and without them | The trial's rule. A sibling that has left, and is still in a stale roster, can hide a place by filling it. |
| **An outsider needs room beside every subset of its siblings** | Built, as `could_crowd_with`. The board then holds only places, and stays small. A test compares it with trying all subsets. |
| A seat at its address that shows no proof counts as a stranger's | The first version. A fresher sibling had struck a dead one off the board, which then passed for a stranger that filled a place. `one_crash_among_machines_of_four_crowds_no_group` had a third. Such a seat now fills none. |
| The file beside the nodes' directories, or in `/var/tmp` | On paper. The units that `node service` has printed can write neither, and one hung disk would stop all nodes. |
| **The file in `/dev/shm`, with a copy in each node's directory** | Built. No unit and no setting changes. A copy is synced at once for a change of the spread, and otherwise once a minute. |
| Wait for the lock | On paper. A paused node would stop its siblings. They try again at the next tick instead, and members need no lock to serve. |
| End a claim by time, or when its process ends | On paper. A petition can come through after its sender has died, and a restarted node sends it again. |

## Cost

It falls on fleets of 4 or 5 machines that are spread. These are the product's nodes on the virtual network, founded with 20 on each machine, in 3 worlds each and one of 15.

| Machines | Aside while undecided, as in 0.7.0 | Aside once spread | Crowded groups |
|---|---|---|---|
| 4 | 0 | 44 to 53% | Some, and then none |
| 5 | 0 | 26 to 38% | Some, and then none |
| 6 | 17 to 23% | The same | None |
| 15 | 5% | The same | None |

A machine that grows node by node, or returns after its eviction, is spread without being told.

With 4 or 5 machines a capture takes fewer tickets: 5 in place of 9, and 8 in place of 11, by the designer's model. Without displacing, a part of the space that has lost its members fills only as others leave.
In that model a fleet that grew on 5 machines kept 74% aside, where it had kept 20%. Three large machines that are spread shrink to about 8 members beside one stranger's node, which is what `node spread off` is for.

Each node reads one small file every 3 s.

## What is left

The designer's four scenes ran in 83 virtual worlds: large machines that join, lose a member, restart, or return at 20% loss. Three had a third in a group, for at most 1.4 s, each just after another machine's node had left.
On 0.7.0 the designer saw that in 97 of 110. On real processes at round trips of 80 ms, a machine of 24 beside 10 kept to 2 through joins, crashes, a pause and two reboots.

- Another machine's departure still draws in a third for a few seconds. An outsider that has not heard of that departure can be the third.
- A node that is lost for good while it asks keeps its place empty, until its operator runs `node spread --forget`. The simulator has no such operator, and calls the waiting sibling `stuck`: in 1 of 500 storms with shared machines.
- A fleet of 7 members takes anyone, since it needs 8 to evict.
- A power cut loses the claims of that moment. Each is written again when its node starts, and a sibling that starts sooner can take the place too.
- A provider's nodes share no board, and can still race.
