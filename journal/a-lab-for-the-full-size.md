# A lab for the full size

[The last run](full-size-of-0.7.0.md) was cut short by the leader's link, and left its stalls, its eviction and its largest node untraced.

## The question for real machines

Do the leader and a following audit, each on a VM of 8 cores with a link of 300 Mbit/s, keep up with 6,000 payments a second, and the leader with 12,000?
And does a run reach its report when VMs are destroyed under it? Three cores carry 120 payments a second, and no one machine carries 12,000 or has such a link.
The rate decides both loads, and the number of nodes hardly does. So the smallest cluster is one that just carries that rate, with about 1,000 nodes.

The first such run showed that the audit collapsed. So a second asked whether it keeps up once mended. [The audit's part](an-audit-at-the-full-rate.md) is told apart.

## The history

It is 16 KB of text a payment. Its signatures and keys alone are about 2 KB a spend.

| Option | At 12,000 a second | Verdict |
|---|---|---|
| Send it as text | 1,500 Mbit/s | What failed |
| Compress the stream | 330 to 470 Mbit/s, on paper | The news would still queue behind it |
| A binary format | About 250, on paper | A second format for every checker, and no room to spare |
| Keep it at the sites until the end | None | 20 GB would then take 9 minutes, and a lost VM would take all its history along |
| Keep it at the sites, and have the leader pull 8 parts at a time | Whatever is left | Built. At most 2 MB are ahead of any news |

The leader needs only a little of it live: which keys are saved, and their parents. Sites send that apart. All connections are compressed, and send a batch each 10 ms, since a packet for each message would fill a core of the tunnel.

Both runs had 320 cores, an MTU of 1,500 and no link-time optimisation, and took 84 core-hours together. The VMs' speeds vary. [The first](../experiments/full-size/lab-first.json) had 840 nodes, and [the second](../experiments/full-size/lab-second.json) 736.

| The second run | Final a second | Heard late: p99; most, ms | The leader's link, Mbit/s | Its cores |
|---|---|---|---|---|
| 6,000 a second | 5,966 | 30; 300 | 170 to 190 | 2.0 |
| 12,000 a second for 10 s | 8,952 | 93; 253 | 260 | 2.4 |

**12,000 final payments a second were not reached:** the cluster's nodes were full at 9,500. The leader cued 12,000 a second, no cue was over 32 ms late in either run, and no history was waiting at the sites at any of the log's 5 s looks.
Beyond about 10,000 a second it will, until the load falls.

## Failures

A lost thread, a lost site, a fault that cannot be struck and a run that passes `--limit-s` are now each a violation, after which the run goes on. Before, each ended it with no report.
In the first run I destroyed a VM of wallets, one of nodes and the audit's, and the report came. The missing history then caused about 100 false faults, as the report warns. A lost wallet is not opened again elsewhere.
A panic takes the same path as a lost site, and has no test of its own.

The backlog's limit ended the trace, and with it the later stages. The full size now sets none, and bounds its time instead.

The check of 1.2 million spends took 3 minutes and 4 GB, on 8 cores. The history took 3.4 KB a spend, which at the full size could fill a VM's 24 GB.

## Tracing

Nodes tell the lab where they are sealed, and the lab lists the cells with fewer than 5 members at work once a second. Nothing is excused by that list.
The five nodes with the most memory, 84 to 110 MiB in the second run, all kept the top shop's inbox.
The list showed that an overloaded fleet seals slowly. In the first run's burst, cells were shut for 8 to 14 s with six members unsealed and none lost.

An eviction can move a third destroyed node up into a group, and the lab calls the waits there violations. We had `is_stalled` count the present roster too, and then only where all that had left the group were faulty.
Two reviews found that a new excuse, so **it was taken out again.** Such violations must be read against `stalls.jsonl.zst`.

## Three runs with violations

Each lost a provider beside liars. None showed lost money.

| Run | Whose fault | Evidence |
|---|---|---|
| 150 nodes: 18 balances | The product's. [A part of a cell had reopened, and stayed listed](bugs/half-reopened-cell-stays-listed.md) | Reproduced in virtual time, and fixed |
| 160 nodes, all stages: 24 unreadable spends, 2 balances | A true stall, in [a stated limit](../docs/machines.md#limits) of the product's. The lab refuses that excuse on purpose | Below |
| The first on real machines: 682 balances | Mostly the lab's order of steps, beside slow seals | Below |

**The run of all stages.** The ten keys that it names, and the coin of the one wallet whose coins it gives, lie in `1010111xx0*`. That cell lost nodes 55, 115 and 155, which shared a machine.
Founding the same seed again showed that its group had had only two of them, and node 134 of the machine that was lost first. The eviction of 134 drew 55 in. Its neighbours were unsealed at 104.2 s, and the provider was lost at 105.05 s, before 55 could stand aside.
The lab excuses no stall that one machine causes, and I left that so. It is probably also why a repair was awaited until the limit.
At the full size a machine has under 1 in 64 of the members and keeps to one of a group, so this needs two such accidents at once.
I had guessed at a stall that began after the evictions, which was wrong.

**The run on real machines.** Its limit began the checks 65 s after the loss, with 155,000 payments waiting. All ten balances that the report spells out are right once their frozen coins are added.
Of the 100 wallets that it lists, 83 have a coin or its parent in a cell that had been shut for over 30 s and reopened during the checks. 14 have one where part of a merged cell stayed shut, which may be the bug above. For 3 the files show nothing.
Those cells had at most 2 lost members at a time. In some, a third member was honest and stayed unsealed for 100 s under the overload. **Why it took so long is not traced,** and nor are that run's 14,229 violations of `progress`.

A balance that is wrong only by frozen coins is now counted in a note, and is still a violation. We also had such a wallet sync once more at the end, and be judged by that.
A review found that easier, since nothing required that its cell had reopened, so **it was taken out again.**
With the fix, that second sync and the wider excuse, the trace of the 150 nodes was played once more. It broke no rule, and all 467 wallets with frozen coins were excused. That run was less overloaded than the first.

## What stands in the way

- A cell that reopens after a wallet's last sync, or is still on its host's list then, makes a `balance` violation. The note tells those from wrong amounts.
- Both runs of all stages on one machine ended at their limit, with a repair still being timed. The first broke no other rule, and its wait is not traced.
- The leader has not been tried beside 40,000 nodes that lose a fifth.
