# One machine must not stop a group

**Problem.** 300 nodes ran on 15 machines, and one machine was destroyed. Within 90 s all 48 paying loops had met a frozen
cell, for good. Positions are random, so 11% of such a fleet's groups have 3 members on one machine, and 8 of the 15 machines
are each fatal to some. Size does not cure it: at 80 × 500 only 0.5% of groups are crowded, but 46 machines are fatal. By computation, machines
of 40 nodes that are lost at 3% an hour freeze about 366 cells a year, however quickly they are evicted.

The group had to stay the 7 closest, nobody could gain a way to pick a seat or push a node out, and a devnet had to stay whole.

## The options

[`experiments/machines`](../experiments/machines) replaces random nodes of a roster, several times over. Each cell is the share of nodes
aside, the share of groups crowded, and how many machines are fatal. There are 20 seeds up to 300 nodes (5 for 5 × 20), 5 at 600, and one above.

| Machines × nodes | Only genesis spreads | Joiners also wait | Members also stand aside (built) |
|---|---|---|---|
| 5 × 20 | 0, 63%, 5 | | 0, 65%, 5 |
| 6 × 20 | 0, 49%, 5.9 | | 20%, 18%, 1.4 |
| 7 × 20 | 0, 40%, 6.7 | | 20%, 0, 0 |
| 10 × 20 | 0, 24%, 8.4 | | 9.3%, 0, 0 |
| 15 × 20 | 0, 11%, 8.4 | 3.3%, 1.5%, 2.4 | 4.3%, 0, 0 |
| 30 × 20 | 0, 3.1%, 6.0 | 0.8%, 0.4%, 1.5 | 1.2%, 0, 0 |
| 15 × 500 | | | 4.7%, 0, 0 |
| 80 × 500 | 0, 0.49%, 46 | 0.16%, 0.08%, 19 | 0.21%, 0, 0 |
| 216 × 185 | 0, 0.07%, 10 | 0.03%, 0.014%, 2.8 | 0.04%, 0, 0 |

Genesis alone wears off. Making joiners wait leaves what departures bring together. At 15 × 20 the built rule adds 0.21 roster
changes to a replacement's two, and at 80 × 500 it adds 0.012. With `f = 1` 19% of 15 × 20 stand aside, and with `f = 3` 0.9%.

**Windows.** 5.7% of replacements crowd a group for a moment at 15 × 20, 0.4% at 80 × 500 and 0.1% at 216 × 185. With the product's
nodes at 80 ms and no records (`--bin windows`, 10 × 15), 23 of 200 retirements did, for 1.1 to 5.4 s with a median of 1.7.
Copying adds to that. At 3% churn an hour, 15 × 20 thus has a crowded group for about a second in each hour, where it had one always.

Judged on paper:

| Option | Why it lost |
|---|---|
| A group skips the third of a machine | No longer the 7 closest, and every client, view and certificate would depend on addresses. |
| The jury evicts the third | A way to push a node out, on others' word. |
| A crowded joiner draws again | Whoever controls addresses gets more draws for one ticket. At genesis the last founder can try keys anyway. |
| The third goes as soon as a leaver gives notice | It closes the window, but a stranger's notice would then push a node out. |
| The address alone as evidence | Two seats behind the victim's router or VPN exit would push it out. So it also takes the kernel's boot id, at the price of missing virtual machines on one host. |
| An IPv6 /64 as a machine | Some providers give one /64 to many customers. |

## What failed

- **Standing aside wherever more than a group remains.** That spreads even 4 × 20, with 77% aside, and 5 × 20 with 45%. The few that stay
  are cheap to capture. A count of machines is no guard either: 7 tickets on 7 addresses would shrink a one-machine fleet to 2 honest
  members. So the bound is on a machine's share of the members, which a stranger can move only by buying a like share.
- **One bound for going and coming back.** Each node that goes changes all shares, and at 5 × 5 nodes flapped until the model's
  limit of 1,000 steps: 27 changes a replacement. With twice the bound for a node that is aside, it is 0.74.
- **The last by position goes, and an outsider always waits.** A part of the space with few members then stays so, since whoever comes is
  in every group of the next part too. Of 20 fleets grown to 15 × 20 with `f = 1`, two had 45% and 70% aside. Ranking by addresses served,
  and letting a newcomer with twice as many in, gave at most 25%. With `f = 2` the two did not differ in 40 grown fleets. Holes that were made on purpose filled again under both.
- **Seating founders one by one.** It made such holes, and took 31 s for 40,000. Moving only the crowded ones takes 0.3 s, spreads 5
  machines fully, and leaves the busiest node's load as it was (1.9 times the mean against 1.8). Of 4 machines' groups 16% stay crowded.
- **Checking only a leaver's own successors.** Between a loss and its eviction, any departure can draw in a third dead node, and that view
  is owed for ever. The simulator found three leavers that were each harmless alone. A leaver now also waits while over `f` nodes
  of one machine are silent within two groups' worth of it.
- **Requiring a spread fleet in the first moment that all nodes rest.** Two seeds failed so, and both looked like a node that never goes. In one,
  a sibling's proofs were lost until the healing. The check came 1.3 s after that, and the node asked again 0.4 s later. In the other, a far
  departure took a machine from 5 members to 4, which made it small enough to spread, and the crowding node left 2.9 s later. Both waited for the
  review that comes every 3 s. Quicker resends would only narrow the race, and a node cannot count as restless while it lacks a proof, since a stranger
  never sends one. So the node is unchanged, and a settled fleet may be crowded for one review and a round trip. Merely waiting out the 10 minutes would have hidden a slow node.

## The evictions

With the groups spread, no cell stalled, but the goal was also a p99 within 1.25 times the calm one in every 5 s. These are runs on
separate 2-core AMD EPYC VMs with 20 nodes each, at 300 payments a second and 80 ms. Without a fault, 15 machines gave 427 to 473 ms in
each 5 s and 458 in all, so the limit is about 570. Every payment became final in every run, with no violation.

| Evictions | The loss | Before the first eviction | Worst 5 s | Windows over the limit | Repaired after |
|---|---|---|---|---|---|
| All at once | 1 of 15, processes killed | 443–514 | 973 | 2 | 60 s |
| In turns | The same machine | 451–514 | 649 | 2 | 110 s |
| In turns | 1 of 15, VM destroyed | 470–507 | 590 | 2, until churn began | 100 s at most |
| In turns | A second, after 99 joins and 99 retirements in 75 s (calm: 480) | 526–596, and once 1,135 | 1,135 | 8 | 100 s at most |
| In turns, by key | 1 of 13, VM destroyed (calm: 480) | 479–558 | 997 | 9 | 103 s |

**The goal is missed,** by less than at first in a fresh fleet of 15 machines. Two dead members cost little. Each eviction pauses the cells near it for 2 to 2.5 round trips, and 20 of
them are near every cell. One or two in 5 s delay about one payment in a hundred, which is just the percentile. Three of the four windows near a second
coincide with nodes standing aside right after an eviction, and the other with the time at which standbys start to copy. Neither was traced. The rest needs a shorter
pause, and not a slower pace.

**The price of turns** is a longer time with 2 dead members in a group, in which one more silent loss freezes it. So nodes that share a
group go first. By estimate that adds about 11 s to the 48, where an order that ignored it would add 20. At 40,000 nodes 156 go at once, so little changes. The
order was by position at first. Going by key keeps successive evictions apart, but no run compares the two.

The lab counted 20 groups beyond the premise at the second loss, because it expects a lost site's evicted nodes back. None of the 22 spends that it read there waited.

**Wrong guesses.** That 15 machines would need about 15% aside: it is 4%. That the ranking by addresses was needed for holes in
general: only growth with `f = 1` shows it.

## The pace

At 40,000 members the turns above let 156 go at once, so a machine of 500 was out in 10 s. Under stress that took a fleet from 27% of its cores to 83%, and its return raised the p99 to 2.6 s.
By a model of the roster, 3 a second pause 0.14% of the payments in the worst 5 s, and not 1.7%.

| Option, on paper | Verdict |
|---|---|
| A window of 10 and not 156 | It moves only as fast as news of far evictions, which is put off by up to 15 s while facts crowd. A jury that cannot decide keeps its place, and all that is left goes at once at the last turn. |
| **Each juror fixes its ward's time once, from the roster** | Chosen. A machine that would not fit into 300 s goes evenly faster. A juror also takes no census until the turn is near. |

- **A rebooted machine set off a storm of its own.** Any answer from it showed that its other nodes were silent by themselves, so the first to start had the rest evicted. Now only an answer at the end of the grace period counts.
- **Not every second fault can skip the queue.** Among 8 machines most of a lost one's nodes share a group with another. One of each such pair only goes early.
- **A returning node is ready before it has heard of most evictions.** So it draws its share of the span once, and the span grows with the news.

In `crates/membership/src/tests/lost_machine.rs`, 40 of 320 nodes go with at most 6 in any 10 s, and return with at most 9. With 320 real nodes, replication was back 213 s after the loss of 41.
That machine was too busy for its waits to mean anything, so **the gain in p99 is not measured.**

## Rushes

This is how 0.7.0 did it. [The board](the-board.md) has since replaced the remembered sizes and all displacing, and the figures above still include that.

[One crash brought 28 nodes in](bugs/one-crash-brings-all-aside-nodes-in.md), and their number was then their excuse. The models above had missed it, since they move one node at a time.

The bound on a share makes two states stable: 2 members beside 7, and 30 beside 7. In the roster, the second looks just like a fleet of one machine beside a stranger with 7 tickets, which must not shrink.

| Option | Verdict |
|---|---|
| **A queue by position, from the roster** | Built. It needs no message, so it works among a provider's strangers and beside 0.6.0. Place `n` waits `30n / (n + 10)` s: 2.7 s for the second, and never over 30. An entry starts the wait again. Nobody waits in a fleet that is short of a group. |
| A lock file, or the supervisor gives turns | On paper. It misses separate supervisors and providers. |
| Equal steps in the queue | On paper. 200 seats of a rebuilt machine would hold a node for minutes. |
| **A node remembers its machine's size when it gave way** | Built. It counts no more than that, so a rush undoes itself. It forgets once the crowd has not shrunk for 300 s, since the machine has then really grown. |
| **A newcomer remembers that size from its first roster** | Built [later](bugs/crowd-stays-in.md), for nodes that have yet to give way when a displacement comes. |
| The machine's fewest members in the last minutes | On paper. A fleet of 3 machines that grows quickly would stand aside. |
| **The rest is a sound fleet, with 5 of the seeds** | Built, for a crowd that is already in and remembers nothing. Seeds are what a stranger cannot buy. |
| Spread every machine wherever the founders' own are small | On paper. 7 founders and 4 × 100 would lose most of their members at the upgrade. So a crowd that is in on two large machines stays. |
| **An outsider displaces only a member that will go** | Built, for providers too. |
