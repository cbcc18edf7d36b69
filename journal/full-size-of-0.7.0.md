# The full size of 0.7.0

## The questions

1. Does one wallet take 1,800 payments a second from separate payers for minutes, and 3,600 in a burst, beside a payer at 300? [The last run at the full size](where-the-time-goes.md) failed on that shop, and [the rehearsal](rehearsal.md) gave it a tenth. One machine cannot carry the shop, its payers and the nodes. 600 nodes on 16 VMs can.
2. Does [the target](../docs/performance.md#the-full-size) hold on 40,000 nodes, in all its stages, with a finished audit?

## The shop first

The release build of `36e0724f` ran once, at 80 ms, with no faults. 30,000 payers paid one wallet, and another paid them a sixth as often. Wallets had 22 VMs of 3 cores, and the two busy ones 8 each.

| To the shop, a second | p50; p99, ms |
|---|---|
| 1,800 for 180 s | 339; 568, and then 323; 538 |
| 3,600 for 45 s | 783; 7,606. The backlog cleared 7 s later |

So the shop was no longer the limit, and the full size went ahead. This run's history was not checked.

## Method

    thistle-lab trace target --seed 704 --lost-machines 2 --provider-machines 32 --stages-s 20,150,120,60,90,180 --wallets 1000000
    thistle-lab run TRACE --seed 704 --nodes 40000 --provider --site @nodes --wallet-site @wallets --busy-site @busy --threads 3 \
      --rtt-ms 80 --scattered --history history.zst --follow-audit --publish DIR --backlog-limit 1000000 --check-s 15

Nodes and wallets were the `dist` build of `36e0724f`. Nodes ran 250 to each of 160 VMs of 8 cores. Wallets had 60 VMs of 4 and 3 of 8, and the leader one of 8. The MTU was 1,500.
The hosts took 17% of the nodes' cores, and the VMs' speeds vary. We had asked for 192 VMs of nodes, which could not be had.

Two VMs stand for the lost machine. Nodes would take them for two machines, and let them have 3 members of a group. So `--provider` put them under the provider's cap of 2. With that cap 2,527 nodes stood aside, and 37,473 were members.

## What it showed

**Every goal for waits was missed, and the provider's stage was never played. The audit finished, and was sound.** [The report](../experiments/full-size/full-0.7.0.json) has every figure. The roofline is 249 ms.

| Stage | p50; p99; p99.9, ms | Without one VM of wallets | [The run before](where-the-time-goes.md): p99 | The median machine of nodes |
|---|---|---|---|---|
| 3,000 a second, for 20 s | 280; 416; 609 | | | 40% |
| 6,000 a second, with churn, liars and the payout | 303; 763; 2,138 | 303; 678; 1,703 | 209,000 | 55% |
| 500 nodes are lost | 326; 2,800; 140,925 | 326; 1,464; 4,882 | 159,000 | 61% |
| 12,000 a second, for 53 s | 505; 154,508; 174,528 | 501; 20,668; 29,073 | Not reached | About 80% |

All 2,342,307 payments that were offered became final. The burst's backlog cleared in 162 s, or in 52 without that VM.

**The lab's leader cut the run short.** Every site sends it the history as text, about 16 KB a payment, and its link carried 70 MB a second. So it learnt of about 4,000 payments a second while 6,000 became final.
It counted the rest as waiting, and stopped offering at its limit of a million, 7 s before the burst's end. The rehearsal, at a tenth, could not show that. The sites stamp the times, so the waits are true.
The report's `final_per_s`, `backlog`, `series` and the stages' `per_payment` go by what the leader had heard, and are not. `final_by_second` is. The sites should compress what they send.

**One VM of wallets made the worst tail.** It had 3 of the 180 shared threads, and 95% of the burst's payments that took over 30 s. Its threads took orders up to 2 s late even when calm, where the others' p99 was under 0.6 s in the burst.
From 278 s on its wallets' intents were not decided, and they needed 170 s more after the load had ended. A thread's 3,500 wallets share one socket. We have not traced why they recover so slowly, and a gateway's or a busy payer's host may do the same.
Five more such VMs had most of the other payments over 5 s.

**When calm, the slowest hundredth** had lost most time in the wait for a wallet's thread (37% of them) or in the intent (36%). The top shop had 34% of them, for 31% of the payments.
The longest waits, up to 99 s, were in the trace's chain. Most were cued late, since each link waits until the leader has heard of the one before.

**The lost machine** put 11 groups beyond the premise, beside liars. At most 0.017% of reads found no quorum, and the longest stall took 201 s. All reopened. Outside that one VM, 700 waits passed 5 s, and 602 of them were the top shop's own payments.

| Throughout | Goal | Measured |
|---|---|---|
| Running honest nodes evicted | None | 1, as silent. The run on 0.5.0 had 1,061 departures |
| A node's share of a core | 1% | 0.91% when calm, and 1.05% after the loss |
| A node's memory | 64 MiB | 43 on average, and 120 at most |
| `AskMembers` and its answers | | 1.1% of all messages. On 0.5.0 such questions were over a third |
| `health` | Seconds | 8.5 s under load, over the leader's full link |
| The slowest burn | 60 s | 29 s |
| The slowest repair | 10 minutes | 130 s |

**The audit was sound, but did not keep up.** It read 4,309,473 spends and found no fault. It followed the prologue's 8,000 spends a second in rounds of up to 29 s. Under the load it shared the leader's full link, and one round took 338 s.
So its promise of a minute was not kept here, and it has yet to be tried at this rate on a machine of its own. Its last two rounds took 507 s, and its final count about 6 minutes more on one core, with no network.

We destroyed the nodes during that count, to stop paying for them. The lab took that for a fault, and so would have excused unfinished payments. There were none.
Of 985,782 wallets, 188,142 had their last sync within the 15 s allowed, and 4,044,379 spends were read back.

**The history's 28 million events broke one rule, once.** A shop's last balance called one coin frozen, and so was short by it. That coin's payment had waited 165 s for a stalled cell, and was then saved and credited, so no money was lost.
The shop most likely still had an old list of stalls: 20 wallets ran out of time in their last sync. The history does not say whether it was one of them.

## What it cost

The shop's run took 27 core-hours, the start that failed 106, and the full size 790. Of those, about 210 went on waiting for the audit. Too little was left to play the provider's stage at this size, so [the rehearsal](rehearsal.md) is its only figure.
