# Evicting an isolated loss in seconds

**Problem.** A view that loses 3 disks freezes for good. At 40,000 nodes and 3% an hour of silent losses that is about 190 cells a year, by computation.
The window is the wait for the eviction, and not the copy. No rule inside a group can reopen it, since 3 unheard members and 2 liars are a quorum. So it
must be made rare. The rate goes with the square of the window, and 2 a year needs 4.9 s.

**Method.** [`experiments/evictions`](../experiments/evictions) runs the product's nodes on the virtual network at 80 ms, with the lookout and without, on one seed
unless it says otherwise. To check that its window is the one that matters, it also destroys two more members of a group some time after the first:

| Two more are lost after | 3 s | 4 s | 5 s | 40 s | 55 s |
|---|---|---|---|---|---|
| Groups of 20 that froze, with the lookout | 17 | 10 | 0 | | |
| Without | | | | 20 | 0 |

## With and without

| | Grace period only | Lookout (chosen) |
|---|---|---|
| Mean window, idle | 44.1 s | 3.9 s |
| Cells that freeze a year, computed | 164 | 1.6 |
| An idle node: turns; messages a second | 3.54; 2.77 | 4.23; 3.23 |
| A busy one | 34.24; 31.75 | 34.25; 31.76 |
| `idle` among 40,000: messages a second; KB/s received | 4.2; 0.96–1.01 | 4.8; 1.00–1.06 |
| Its CPU, % of a core, side by side on a VM with a load of 130 to 330 | 0.17–0.18 | 0.19–0.21 |
| Evictions in 20 node-hours, all links losing 20 or 40% | 0 | 0 |
| Of 10 nodes whose own links lose 30, 50, 70% for 5 minutes | 0, 0, 5 | 0, 1, 10 |
| Forcing 10 neighbours out, by the best of four strategies | 198 s; 1,390 s of floods | 63 s; 356 s of floods |
| Peak on a quiet 32-core VM, three runs: p99 | 502, 580, 616 ms | 451, 546, 592 ms |
| Its slowest repair; messages a payment | 89 s; 254–256 | 7.6–8.4 s; 257–260 |

On 4-core VMs that ran nothing else, an idle node took 0.18 and 0.24% without the lookout, and 0.17, 0.21 and 0.22% with it. **Both miss the budget of 0.1%** there,
where earlier commits on other machines took 0.06 to 0.12. Whether the machines, the build or other changes cause that was not traced.

Peak was built without link-time optimisation. Both sides are far above its published 348 ms, with the worst 5 s when the killed nodes restart, and that was not traced.
On a 32-core VM with a load of 130 to 220, 40 real nodes had five losses 20 s apart, a wipe and a rollback: the slowest repair took 6.5 s against 129, and the p99 was 647 ms against 427, one run each at different times.
There 80 real nodes ran for 5 minutes, half of that with 10% loss on every link, and none was evicted.

Forcing out is 3 to 4 times cheaper in time and traffic. It needs as many tickets as before, and as much bandwidth at the end, since all 10 must be down together. Flooding all 10 at once
evicted too few either way, because their juries lose their majorities.

## The design, and why

We began from a plan: the 3 nearest jurors ping each second, each juror then probes for 2 s, and endorses if 28 of 32 census pings answer, there is no burst, and at most 2 neighbours are silent.

| Part of it | What became of it |
|---|---|
| 3 jurors ping each second | Stamps already reach each juror every 1.75 s from a node that writes. So one neighbour pings after 2 s of quiet, and under load nobody does. |
| 28 of 32 | With a tenth of the fleet cut off, 4 jurors in 5 would pass it, and most of that tenth would go in 2 s. 63 of 64 bounds a partition's cost at about 1% of the members (computed; 10 of 1,000 measured). |
| | All of 64 would fail just when a second node is down, which is when speed matters. The unanswered are asked again, but the sample is never redrawn, or every juror would pass in the end. |
| No burst | A machine of 40 makes a burst by itself, and would close the quick way for its own nodes. In a burst far facts also come too late to be a guard. |
| At most 2 silent | Built and removed. With two dead neighbours a routine ping of a healthy third was skipped, that one counted as silent, and 1 pair in 8 waited 45 s. The budget of trials does its job. |

**Waiting longer for a first loss, and hurrying once there is a second,** would spare more restarts. On paper it gives 2.3 to 3 a year, since a second loss must be noticed too. It was not built.

## What the first versions missed

| Guess | What happened | Change |
|---|---|---|
| Only talk from the seat's address counts, as for the grace period. | Nodes whose address had changed were evicted before they could move. | Talk from elsewhere gets the grace period. A node also pings its own nearest neighbour, which costs nothing and shows that it has moved. |
| Stand-ins can wait 6 s. | A busy node that was lost with its lookout took 7.0 s (median), which alone made 1.9 a year. | They wait 2.5 s for a node that was writing: 4.5 s. |
| Two messages in a row show that a node is busy. | An idle node's extra turns doubled, to 1.5 a second. | Only a stamp shows it. |
| Only the census needs a budget. | Found on paper: on a link with a queue of 2 s every ping would raise an alarm. | The alarm is what counts as a trial. |
| Nodes next in line need no notice. | They used to have 30 s. Found on paper, from the test that a payment takes under 10 round trips through an eviction. | Jurors warn them about 0.8 s ahead. Its gain was not measured alone. |

Two tests that had passed by the luck of their seeds failed once the pings had reshuffled them. Both were faults of the product, and neither was the lookout's:

- Non-members whose whole jury had moved took over 60 s to return in 6 of 80 runs, since they asked the seeds only after a grace period. They now ask after one tick, and take nobody's word for it.
- With standbys, a pile of 2,000 writes on a narrow link took 418 s to over 600 to drain, against 230 to 540 without. Errands were repeated every 2 s into a queue of 4 s. Waiting 6 s on a full link gave 244 to 303 on six seeds.

| The grace period applies if | So that these evict nobody |
|---|---|
| Over 1 of the 64 does not answer | A partition, or a mass restart |
| Its machine has over 1 in 256 of the members, and none of 3 others there answers | A machine that stalls or reboots |
| The juror has held 3 such trials in a row. It gets one back for every 15 s that it runs, and none by a restart | Full or very lossy links |
| It has been evicted twice without half an hour of calm | A node that keeps stalling |
| It has talked from another IP address | A move |
| The juror started under 45 s ago, and has never heard it | Nodes that start one after another |

## Stepping out first

A wiped node answers pings, so its dead incarnation stayed a member for its whole copy. In the prototype, two more losses 5 minutes later froze the cell in 4 of 4 seeds. Now, with the copy
blocked and two more lost 3 s after the wipe, 0 of 20 froze.

- **At 1 s** it was too quick. Of two disks that were emptied 1.5 s apart, the first was replaced before the second began. The group then never shut, so both stand-ins took over, and
  the real disks came back as old backups. That is the documented rule, but a loop that starts nodes on an unmounted volume should not meet it. At 2 s it still does, if the starts are further apart.
- **A disk that waits for the real one** keeps its 8 s. Once it has stepped out, `status` cannot name the stall for 10 s.

### On SIGTERM

Freezes go with the cube of the share of silent exits, so 80% graceful ones alone would give 1.5 a year. [A patch](../experiments/evictions/step-out-on-sigterm.patch) has a node step out before it stops. 20 of 40 busy nodes were restarted:

| | Just stop (chosen) | Step out |
|---|---|---|
| One at a time, down 0.5 s: departures; p99 and slowest write | 0; 126, 127 ms | 20; 141, 208 ms |
| Five at a time | 0; 126, 679 ms | 20; 185, 610 ms |
| One at a time, down 20 s | 20; 127, 263 ms | 20; 126, 284 ms |
| Time to stop | At once | 1.3 to 2.8 s |

It would make every upgrade two changes of the roster for each node, and a machine's shutdown a burst. It gains 4 s for a node that never comes back, and `retire` gives that already.

## Machines

With at most `f` of a machine in a group, the loss of that machine and of any one other node still freezes it. Machines of 40 that are lost at 3% an hour would freeze about 80 cells a year with
the quick window, by computation, and machines of 500 that are lost only once a year about 28. So where machines are many, each keeps to one. [The model](../experiments/machines) gives the price:

| Machines × nodes | Aside with `f` to a group | With one | Further roster changes for each replacement |
|---|---|---|---|
| 64 × 20 | 0.2% | 4.9% | 0.008 → 0.15 |
| 80 × 50 | 0.2% | 6.9% | 0.012 → 0.18 |

The first is at the bound, so some of its machines keep two. Only honest nodes stand aside, so an attacker's share grows by as much. 140 real nodes on 70 addresses paid through a loss and three joins with no violation.

**Left.** A machine of over 1 in 256 of the members still gets the grace period, so if all churn took machines of 500, 260 cells would freeze a year. Evicting 500 nodes in 2 s for a
stall of 5 s is the storm that we ruled out. Hurrying only those whose group has lost a second member would give about 20, on paper. The pause at each eviction is as long as it was.

## The final figures

The product's nodes on the virtual network at 80 ms, by [`experiments/evictions`](../experiments/evictions). *Busy* is the full size's load for each node.

| From the loss until its groups have sealed without it | Idle: mean, longest | Busy |
|---|---|---|
| One node | 3.9 s, 4.7 s | 4.2 s, 5.0 s |
| With its nearest neighbour | 5.7 s, 8.2 s | 4.4 s, 5.2 s |
| One node, while all links lose 10% | 4.0 s, 5.2 s | |
| The same at 20% | 55 s, 91 s | |
| A machine of 3 among 900 | 4.1 s, 4.3 s | |
| A machine of 5 among 400 | 55 s, 65 s | |

| Needless evictions | |
|---|---|
| All links lose 5, 20 or 40% | None in 20 node-hours each |
| One node's links lose 30, 50 or 70% for 5 minutes | 0, 1 and 10 of 10 nodes |
| A node pauses for 2, 3, 4 or 5 s | 0, 5, 22 and 40 of 40 |
| 10, 20, 50 or 100 of 1,000 nodes are cut off for 30 s | 9, 10, 0 and 0 |

With 40 real nodes at 80 ms and 50 payments a second, on a 32-core VM with a load of 190, five silent losses, a wipe and a rollback were each whole again within 6.5 s.
An idle node takes 0.7 more turns and 0.5 more messages a second for its pings, and a busy one none.
