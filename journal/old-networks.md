# A network of any age

**Problem.** At 40,000 nodes and 3% churn an hour, 10 million seats leave in a year, and [every left fact was kept](facts.md#forgetting-left-facts).
With 10 million a node took 42 MiB and 0.33% of a core, and a first roster 523 s. Farewells would have outgrown a message after 5 to 10 months.

## What really grew

`turnover --hasty --wave 5` passes seats through a fleet of 14. These are debug builds, one run each, on a machine with a load of over 100 on 32
cores, so only CPU time and bytes mean much. Each is for one join and one retirement, over all nodes.

| Seats so far | 100 | 200 | 300 | 400 | 500 | 700 |
|---|---|---|---|---|---|---|
| CPU ms, with views that list every left fact | 634 | 1,786 | 2,829 | 4,813 | 6,082 | |
| With summed views | 515 | 639 | 767 | 939 | 1,356 | 1,806 |
| MiB sent, listing | 2.6 | 4.3 | 7.5 | 14.6 | 19.3 | |
| With summed views | 3.5 | 5.9 | 8.1 | 9.9 | 14.7 | 26.9 |

So views were most of the CPU, and little of the traffic. What still grows is the spends. Each ticket leaves a draw of about 5 KB, and
in a fleet of 14 a newcomer copies half of all of them. By kind, only replication's messages become more, and the profile is led by the store's reads.

With everything below, in a release build, waves of 7 and nodes that wait their turn, 1,500 seats passed without a failure, the last 240 at 0.94 times the rate of the first 210.
The waiting hides the copying: CPU for a seat rose from 0.7 to 3.5 s. With `--hasty` the rate fell from 2.9 to 1.7 seats a second by seat 840, and a time limit ended that run at 903.
We did not run the old code in that way.

The idle lab's first figures were 0.12 to 0.19% of a core at any age. A profile gave 28% of that to counting the members of one machine, because all the lab's nodes shared an address and so kept reporting
crowded groups. With an address each it is 0.10 to 0.16%, which still misses 0.1%. A real node in a crowded group pays for that count.

## Views

Left facts do two things in a view. They keep it from recurring, for which a sum is enough. And they tell which of two views is later, which
only excusing and farewells need.

| Option | Verdict |
|---|---|
| Differences from the current view | This was the plan, and reports already did it. It fails once a past view is wider than the current one, since all the rest is then a difference. Stored and signed views have no current view to differ from: they need a durable log of changes, and a base that is stalled for long still grows. |
| Whole lists, shared in chunks | Not built. No rule changes, but it takes three encodings and garbage collection, and about 1.6 MB of memory after five years. |
| Only the newest left facts | Rejected on paper. A seat that comes and goes with an older date makes a view recur. |
| One weight for the whole view | Rejected on paper. Views of different scopes cannot be compared. And a chain that passes through a narrower scope need not carry the outer facts on, so an earlier view can be the heavier. |
| Eras that void old facts | Not needed. See below. |
| A weight for each sixteenth, and a check that no group fitted inside one | Chosen. One small value serves on the wire, on disk and in farewells, and the code for differences went. |

`experiments/old-networks/weights.rs`, 20,000 schedules each, of which about 16,790 stayed inside the premise:

| A base excuses a view if | Violations | Stuck |
|---|---|---|
| It has all its facts (the old rule) | 0 | 7 |
| It outweighs it in 16 parts, with the check (chosen) | 0 | 8 |
| The same in 2 parts | 0 | 19 |
| In 16 parts, 2 parts or 1, without the check | 0, 0, 0 | 7, 6, 15 |
| It is any other view | 380 | 0 |
| Never | 0 | 20 |

The model has no farewells, and in half of its schedules released leavers vanish, which is why even the old rule gets stuck. It never found the chain
that the check guards against, even with one part. So the check rests on [the argument](../docs/handover.md#weighing-views) alone, and no mutant shows it.

The check first counted in the coarsest parts of three views, the present one included, as the model still does. In seed 4926 of `sim --aged`, a fleet in groups of 4 shrank from 28 to 5,
four members of a base lay in one such part, and a cell stalled for good. It now counts in the parts of the two views that are weighed, and by halves.

The sum of hashes is additive, so that it can follow the roster. A liar picks 31 bits of each of its own stages. By our estimate of a generalised
birthday search it needs over 100 seats in one scope to make two sets of left facts collide, and they must also have equal weights and members.

## A long stall

We took the limit of 128 views in a report for the fault. There was a worse one: a stalled cell's survivors owe every view that passes,
and a few changes make one whose members have all gone. Nobody can hear it or excuse it, so the cell stays shut when its real members return.

| Option | Verdict |
|---|---|
| Longer reports | Cures only the limit. |
| Drop a view once its members say that they never sealed in it | Rejected on paper. One honest node may have, and its base leads on to views that the list would no longer reach. |
| Excuse the views between, once all 7 of the base are back | Rejected on paper. Two of the three who deny having heard of them may be liars. |
| Report without binding, until an asker could seal | Chosen. A node owes only views that it spoke in, as before, so the safety argument is untouched. |

We first let a node owe 2 views freely, whatever `f` is. In groups of 4 two passers-by already make a view that cannot be heard, so the bound is `f`.
A view also became owed at a node's next turn, asked or not. A returning member would then have owed the odd rosters through which it caught up.

## Far left facts

A certificate has no date, so only the left fact refused it. The plan was to drop that once the seat's jury has turned over.

| Option | Verdict |
|---|---|
| That plan | Rejected on paper. Three long-lived neighbours and two liars keep a certificate good for ever. And the word of two liars and one laggard needs no certificate. |
| Far parts of the roster as snapshots, where the heavier wins | Rejected on paper. A laggard that lacks one departure can be the heavier. |
| Being left out of 3 rosters means having left | Rejected on paper. One honest gap and two liars would make a left fact that no jury made, and it would spread. |
| Dates from the wall clock | Nothing else in membership reads one. |
| Eras: each district voids its old facts, and its members renew | Not built. State is bounded everywhere, also in a small fleet. But every long-lived member takes a new incarnation every two days, views must carry the era, and a void seat's farewell is lost, which left 3,388 of 14,806 schedules of an earlier model stuck. A roster would hold 114,000 facts. |
| A date in each stage, read from the roster, and a horizon for each node | Chosen. No member renews, no view loses a fact, and a wrong date costs only a slower path. |

The date takes the top half of the count of incarnations, so every stored fact and signature stays as it was.

| Rule | Why it is safe |
|---|---|
| Wherever it may have forgotten anything, no certificate, vouch, bulletin or word of 3 makes a member of a seat that the node does not hold as live, if the fact is dated before its horizon. | Dates only grow with stages. So every fact that a forgotten one would have refused is dated before the horizon. |
| Such a fact is adopted if 5 members of the seat's own group say that they hold it. | They forget nothing there, so 3 honest neighbours must still take the seat for a member. A true incarnation with a stale date reaches everyone this way, and a node whose request has grown that old asks again with a new date. |
| Rosters are compared by their current facts, and by the old ones too where both nodes keep them. | Comparisons only find rumours. |
| If a peer's list lacks a member, the node asks that peer and the seat's neighbours for its left fact. | Being left out removes nobody, so no group is thinned or invented. The left fact needs the usual proof, or else the word of 3 neighbours that are still pending and a [poll](../docs/membership.md#the-order-of-facts) of nodes to which it is old. |
| A first roster is the current facts. Each page names the date from which it is complete, and the latest becomes the horizon. | That date is part of the digest on which 3 seeds agree. |
| A node fetches the old facts of its district, and of whatever it adds to it, zone by zone, on 3 equal digests from the zone's group. | Facts that come late only move a view forwards. Those of its first district count as part of its first roster. Everywhere else the first rule goes on holding. A newcomer waits for them before it takes part, for as long as a page comes every 5 s. |
| Once there are old facts, a roster takes a proven fact at a new position even if it has the key at another. | A ticket is bound to its key, but a founder has had none, and a jury that has forgotten it will sell it one. Its two seats count as two members, of which at least one is faulty. |
| A node that knows neither its seat nor its position asks 64 members for its own fact at every tick. | The answer is a rumour. At full scale it takes a minute or two. |

## An idle node at three ages

`thistle-lab idle --seconds 60 --departed D`, once on each of three AMD EPYC VMs with 4 cores, with 42 real nodes among 40,000 and their stores in memory:

| Departures | Age at 3% an hour | Old facts on disk | Largest node | CPU | First roster | Its old facts |
|---|---|---|---|---|---|---|
| 0 | | 0 | 19.7 to 20.1 MiB | 0.10 to 0.16% | 0.9 to 1.3 s | 0 |
| 10 million | A year | 39,079 | 21.7 to 21.9 MiB | 0.11 to 0.16% | 0.9 to 1.4 s | 9,773 |
| 50 million | 5 years | 195,217 | 21.8 to 22.0 MiB | 0.11 to 0.14% | 1.6 s | 48,736 |

The lab gives the nodes the state that these rules would have left, and does not play the departures. No member near them changes. Each receives 1.05 and sends 0.95 KB/s at any age,
and restarts within 0.35 s. A node that has just fetched its first roster takes 32 to 36 MiB. The first roster was fetched over loopback.

## Wrong guesses

- **That a founder would find its seat beside its saved neighbours.** A random schedule wiped one that had none. It now asks around.
- **That fetched pages are as good as memory.** Two liars and one member that never learnt of a departure can agree on a page. A node that had known and
  forgotten the seat would then take its old certificate. So the horizon goes on guarding whatever a district gains later.
- **That a script which passes shows something.** Four of five mutants first survived the two new scripts. The replay skipped seats that a node did not know, and a liar's
  old report stood in for the member that owed too much.
- **That a key can have only one seat, since it has only one ticket.** A review by reading found the founders, who have had none. Those who remembered the
  first seat would have refused the second for good. Founders cannot be told from their facts, so rosters now merge by position.

## Still open

- A district's left facts grow as its spends do, and so does the second part of a first roster: by about 10,000 facts a year.
- A ticket's draw is never needed once its seat is taken, yet it is copied for good.
- A district never narrows. A node that has been a member since the fleet was small keeps everything, on disk.
