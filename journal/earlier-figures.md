# Earlier figures and their targets

Runs of the code before 0.5.0, with the targets of their day. [The manual](../docs/performance.md) has the present figures, and [the cost of the fixes](cost-of-the-fixes.md) compares two releases.

Commands are those of [`thistle-lab`](../docs/lab.md), built for release. Unless a figure says otherwise, it is from a quiet 32-core AMD EPYC VM, which held all nodes and wallets,
with fsync on its one disk. A range is of three runs, and a single figure of one. The first three sections measure the work towards 0.3.0.
From [Older targets](#older-targets) on, a figure that names no commit is from `f6fb458`, whose nodes still voted and whose lab payers spent genesis coins.

## Real wallets

The product's own programs, each with its own process, disk, routes and ids, with 80 ms between all ends. 300 node processes ran on 15 VMs of
2 cores, and the wallets on another of 4. The VMs' tunnels add about 3 ms to a round trip. The code is `83c1d98`, built with thin LTO.

`trace calm --rate 25 --seconds 62 | run - --nodes 300 --rtt-ms 80 --real-wallets --site ...`, seeds 761 to 763. [The lab](../docs/lab.md#real-wallets) defines the rows.

| Until the shop sees it as final | Median, ms | Slowest | Payments | Target |
|---|---|---|---|---|
| `POST /v1/payments` with a minted id | 258–263 | 279 | 60 | 260: met in two runs, **missed** by 3 ms in one |
| With an id that was prepared early | 258–266 | 273 | 60 | 260: met in two runs, **missed** by 6 ms in one |
| With the caller's id, to a known shop | 343–349 | 355 | 60 | 340: **missed** by 3 to 9 ms |
| The same, to a new shop | 343–348 | 355 | 30 | 340: **missed** by 3 to 8 ms |
| `thistle wallet send --id`, less the unlock of 0.15 s | 346–368 | 390 | 24 | 430: met |
| `thistle wallet sync` with one receipt, less the unlock, until it ends | 495–543 | 576 | 24 | 560: met |

The first two rows are three round trips, and the next two are four, since the id's `Prepare` comes first. With the tunnels, four take 332 ms.
A `send` and its `sync` make **137 requests, and miss the target of 80,** which is below [the floor](guards.md#the-floor) of 81. The `send` makes 63, and the `sync` 74,
and 7 more for each further coin. A wallet's first receipt took 130 to 214, with its lookups.

## Payments

These use lab wallets, which store in memory, share routes and use no ids. Payers spend coins that have parents. A payment is about two spends.

| Load | Command |
|---|---|
| Sparse: the full size's load for each node | `trace calm --seed 740 --rate 75 --seconds 20 \| run - --nodes 1000 --rtt-ms 80` |
| Peak: 1,000 a second. 10 nodes lie, 32 are killed for 30 s, 6 join and 6 leave | `trace peak --seed 720 \| run - --nodes 200 --rtt-ms 80` |
| Shops: 1,000 a second, a burst to 2,000, and 5% cold recipients | `trace shops --seed 750 \| run - --nodes 200 --rtt-ms 80` |
| Long: 6,000 spends a second | `trace calm --seed 701 --rate 3100 --seconds 300 \| run - --nodes 100` |

| Load | Final, ms: p50 | p99 | p99.9 | Target |
|---|---|---|---|---|
| Sparse | 245 | 247–248 | 249–250 | |
| Peak | 266–276 | 384–419 | 467–625 | 270: met in one run of three. 350: **missed** |
| Shops | 275–278 | 361–401 | 417–481 | 275 and 400: each met in one run, and **missed** by up to 3 ms in two |
| Long, one run | 65 | 153 | 215 | A p99 of 100: **missed** |
| Long at `--rate 6000 --seconds 20`, one run | 1,053 | 5,284 | 7,086 | A p99 of 100: **missed.** The machine is full at about 5,600 a second |

Sparse and Shops are of `cdf2571`. The others are of `b23bca2` and `55dbb08`, with thin LTO.

- **Peak's tail comes with its faults.** Calm stretches of 5 s have a p99 of 280 to 305 ms, and those with a change of members or a restart up to 630. Its slowest burn took 1.4 s, and its slowest repair 18 s.
- **The nodes share one disk,** and Peak and Shops nearly fill it. That is [most of their wait](a-shared-disk.md) beyond Sparse's.
- **Long fills most of the 32 cores.** Its p99 grows from about 100 ms in the first half minute to about 150 in the last.
- A payment in Shops sends 224 messages, and **misses** the target of 220.
- **Simulated,** with Peak's dead nodes and liars and 0.5% of all messages lost, p99 is 388 to 403 ms: `cargo run -p thistle-sim --example calls -- peak-loss SEED`, seeds 0 to 2, at `c6c7552`.

## What a payment costs

Nodes and wallets together, upkeep included, at `cdf2571`. It ran alternately with 0.2.0.

| For one payment | Sparse | With no delay | Target |
|---|---|---|---|
| Node CPU, ms | 35.2–36.9 | 28.9–29.3 | Half of 0.2.0's: **missed,** at 0.63–0.71 and 0.62–0.63 of it |
| Messages | 340 | 337–339 | 260: **missed** |
| fsyncs | 37.0 | 36.8 | 36: **missed** |
| Node turns | 320 | 232–234 | |
| Key agreements | 0.7–0.8 | 0.8 | |

A payment's own messages are 233, and upkeep's are 107, of which 56 are [stamps that bound an unseen rollback](upkeep.md#the-floor).
Of the fsyncs, 35 are the payment's five writes to 7 members, and 1.3 prepare further coins. A run this short shows little of the standbys' copying.
The [computed floor](real-wallets.md#three-runs-each) of CPU is 8.8 ms, or 11.6 with upkeep's datagrams, so nodes are 2.5 times above that. Nearly every turn wakes a sleeping process with cold caches.
On this VM even the smallest costs about 60 µs, where the floor reckons 30 and no logic. Injected delay adds turns of its own.

## Older targets

| Target | Result | Cause of a miss |
|---|---|---|
| Peak after a fault: p99 within 1.25 times Distant's | Met | |
| Peak, recipients with no caches: p99 1,000 ms | Met | |
| [7 nodes](#throughput): a quarter of FastPay's CPU | Met | |
| 200 nodes: no more than FastPay's CPU | Met | |
| 1,000 nodes: within 1.5 times the CPU of 200 | Met only warm and saturated | A node with little to batch costs more. |
| Offered twice its best rate: 90% of that rate | **Missed** in 5 s runs, met in 20 s runs | The store grows during a run. The control, with no overload, is as slow. |
| [Faults](#faults): a burn within 10 s | **Missed** in one Peak run of six | Not traced. Later runs took at most 3.3 s. |
| Repair within 3 minutes | Met for one loss, **missed** under churn | That run had no [quick eviction](../docs/lost-disks.md), so each loss took 50 s. The runner strikes the same groups every 40 s, so they are whole only 50 s after the last blow. |
| A [flood](#floods-and-surges) leaves payments elsewhere alone | **Missed** for notes and self-payments | Probably the disk that all nodes share; not tested. |
| [10 million records](#history): repaired in 5 minutes, restarted in 5 s | Met | Since standbys, only 3 million have been run. |
| The same: p99 within 1.5 times calm | **Missed** | All members read each chunk at the same moment, and the copiers' merges share the machine. Their shares are not known. |
| 350 bytes a record on disk | Met for spends, **missed** with slots | Wallets' archive pages stay for ever. |
| [An idle node](#scale): 20 MiB, 0.1% of a core, 3 KB/s, its roster in 10 s | Met for traffic and the roster at any age; **missed** for CPU, and for memory once the network is old | [Up to 22 MiB and 0.16%](old-networks.md#an-idle-node-at-three-ages). The store of old left facts and the latest departures take about 2 MiB. |
| A payment's cost is flat as the fleet grows | Met for messages and bytes, **not shown** for CPU | Probably cache misses in the simulator, and a crowded machine in real runs. |
| [A cold check](#commands) within 20% at any depth; 10,000 ancestors in 10 s; an audit of 20,000 spends a second | Met; the audit only on loopback | At 80 ms it waits for round trips too. Under load on 8 cores, it shares them with the nodes. |
| [The full size](#the-full-size-of-020): 6,000 spends a second for 10 minutes, p99 1 s, burns in 60 s, repair in 10 minutes, a balanced audit | Met | |
| The same: no violation | **Missed** | 390 shops' last balances were short. The lab probably cut their syncs off in mid-merge. Merges now stay spendable, which is tested only on small fleets. |
| The same: 6,000 final payments a second | **Missed** | The machines' processors were full at about 5,600. |

## Throughput

The baseline is `e819163`, the first version that worked. The two ran alternately.

| Command | Figure | Baseline | `f6fb458` |
|---|---|---|---|
| `saturate --nodes 7 --seconds 5` | Spends a second | 11,173–11,334 | 13,436–14,854 |
| | Node CPU, µs a spend | 634–645 | 498–544 |
| `saturate --nodes 200 --seconds 5` | Spends a second | 12,020–13,736 | 13,955–15,911 |
| | Node CPU, µs a spend | 1,874–2,032 | 1,548–1,629 |
| `saturate --nodes 1000 --seconds 5`: **not comparable**, see below | Spends a second | 3,075–3,699 | 10,184–11,025 |
| | Node CPU, µs a spend | 5,455–6,202 | 1,866–1,996 |
| | The same while warming up | | 4,119–4,517 |
| `saturate --nodes 7 --seconds 5 --offer 2` | Share of the best rate | 0.40–0.49 | 0.79–0.84 |
| | Share of the control | | 0.98–1.03 |
| `saturate --nodes 7 --seconds 20 --offer 2 --backlog 32768`, twice | Share of the best rate | | 0.96, 0.97 |

**The 1,000-node figure fell because the benchmark changed, not because nodes got cheaper.** It now warms that fleet up, and
saturates it with 10,000 spends in flight. Warm but with `--chains 2048`, a spend takes 3,112–3,317 µs
([journal](cpu.md), as of `e867d4c`). That page also has four earlier 20 s overload runs, on part of a busy machine:
0.96, 0.94, 0.55 and 0.56.

**Beside FastPay,** alternately, on another VM of the same kind:

| | CPU of all servers, µs |
|---|---|
| A FastPay transfer: `db39bb0` built with Rust 1.95, 7 authorities of one shard, 20,000 transfers, a window of 50, start-up not counted | 2,613–2,928 |
| A spend: `saturate --nodes 7 --seconds 5`, at 16,511–18,052 a second | 414–446, or 0.14–0.17 of FastPay's |

FastPay keeps nothing on disk and uses an older crypto library. A Thistle payment is about two spends, and `saturate` leaves
out its intents and notes.

## Faults

A burn is promised within 60 s, and a repair within 10 minutes.

| Run | Payments | Final, ms: p50; p99 | Slowest burn, s | Slowest repair, s |
|---|---|---|---|---|
| `trace churn --seed 700 \| run - --nodes 200`: 500 payments a second and 3% churn a minute for 10 minutes, 10 liars | 302,474 | 7; 24 | 0.06 | **289** |
| Peak, three runs | 59,957–60,088 | See [the journal](real-wallets.md#the-figures-of-f6fb458) | 3.5, 9.7, **12.1** | 82 |
| Cold peak, three runs | 59,988–60,506 | See [the journal](real-wallets.md#the-figures-of-f6fb458) | 3.9–5.0 | 81–82 |
| `trace breathe --seed 702 \| run - --nodes 25`: to 200 nodes and back | 24,218 | 5; 51 | 0.12 | 8 |
| `trace loss --seed 703 --rate 100 \| run - --nodes 100` | 2,968 | 4; 9 | 0.05 | 48 |
| `trace partition --seed 704 --rate 100 \| run - --nodes 100` | 3,023 | 4; 8 | 1.5 | 2 |

The last three ran on a busy machine.

`experiments/recovery/run.py` repeats 1,000 orders at two served copies of a wallet while 3 of 7 nodes are paused for 40 s.
In three runs at `cbf1b79` the last was paid 3.8, 3.9 and 4.0 s after the outage, against an aim of 10 s, on 32 cores with a
load average of 55.

### Floods and surges

These are from `a0c0597` ([journal](overload.md#results)).
`trace flood --rate 200 --seconds 30 | run - --nodes 100 --threads 4` has a p99 of 12–16 ms between floods. During them:

| Flood | p99, ms: the aimed cell | Sharing a node with it | Elsewhere |
|---|---|---|---|
| Junk spends | 16–25 | 12–15 | 12–16 |
| Reads | 13–15 | 11–13 | 11–13 |
| Notes | 23–30 | 25–35 | 22–26 |
| Self-payments | 18–25 | 21–25 | 16–22 |

Every payment due in a flood was final within 9 ms of its end, and the largest node took 33 MiB.
`trace surge --rate 800 --seconds 20 | run - --nodes 25 --threads 2` offers ten times its load for 4 s. On 4 cores, two runs
had ended after 34 and 48 s.

## Costs by fleet size, on real processes

`trace calm --seed 732 --rate N --seconds 10 | run - --nodes N` gives each node the same load. It counts
upkeep too, and the larger fleets crowd the one machine.

| For one payment, among | 25 nodes | 100 | 400 | 1,000 |
|---|---|---|---|---|
| Messages | 343 | 354 | 358 | 391 |
| KB | 100 | 102 | 102 | 107 |
| Node CPU, ms | 21 | 23 | 36 | 20 |
| Final, p99, ms | 9 | 11 | 215 | 970 |

## Up to 0.5.0

The manual had these until the release was measured. Each names its commit.

### A node's costs

`experiments/turns/measure.py target/release/thistle-lab sparse idle busy`, at `d0623ce6`. `busy` is of `88050cbc`, with thin LTO. [The journal](waking-less.md) has each run. **Every goal is missed.**

| Load | Figure | Goal | 0.4.0 | Measured |
|---|---|---|---|---|
| `sparse`: 75 payments a second on 1,000 nodes, at 40 to 120 ms | Node CPU for a payment, ms | Half | 53.5–57.0 | 39.4–43.9 |
| | Messages | 240 | 415–416 | 302–308 |
| | fsyncs | | 37 | **61–62** |
| | The largest node, MiB | | 16.3–16.5 | **18.7–19.0** |
| `idle`: 200 nodes | A node's CPU, ms a second | A third | 0.46–0.53 | 0.31–0.37 |
| `busy`: 6,000 a second for 12 s on 100 nodes | Node CPU for a payment, ms | 2.5 | 3.91–4.05 | **4.07–4.19** |
| | Final, s: p50 | | 0.8–0.9 | **1.7–2.0** |
| | p99 | 0.25 | 4.6–5.8 | **5.8–6.2** |
| | The largest node, MiB | | 44–45 | **60–64** |

`busy` needs more cores than the VM has, so its waits are a backlog's. A busy node batches its work, and more payments share its [upkeep](upkeep.md#the-floor).

### A busy wallet

`shop --rate 3000 --seconds 300 --nodes 40 --rtt-ms 80`, at `6b8165b3` with thin LTO: one served payer pays one served shop, with an invoice for each payment.

They held 2,965 a second. All 900,000 payments were right, and every balance was `complete`. **The goal of no decay is missed:** the median for billing and paying grew from 0.9 s in the first tenth to 2.4 s in the last.
[The journal](a-busy-wallet.md) has the bottlenecks, and what each change gained.

### Overload

| Subject | Command | Commit | Measured |
|---|---|---|---|
| Bare spends, with no intents or notes | `saturate --nodes 7 --seconds 5` | `f6fb458` | 13,436–14,854 a second, at 498–544 µs of node CPU each. A node with little to batch costs far more |
| Twice the best rate is offered | The same with `--offer 2` | `f6fb458` | 0.79–0.84 of the best rate. The store grows during a run, and a control with no overload is as slow |
| Repair under 3% churn a minute | `trace churn --seed 700 \| run - --nodes 200` | `f6fb458` | 289 s at worst, with no [quick eviction](../docs/lost-disks.md). The same groups are struck every 40 s |
| Floods aimed at one cell | `trace flood --rate 200 --seconds 30 \| run - --nodes 100 --threads 4` | `a0c0597` | p99 of 11–35 ms, against 12–16 between floods. Floods of notes and self-payments slow other cells too, probably through the shared disk |

### History

[Standbys](../docs/handover.md#standbys) hold each cell already, so a loss is repaired by its eviction. They then refill in the background.

| `repair` | Measured |
|---|---|
| `--records 3000000 --refill-s 90`, on each of two 8-core VMs, at `64e7d17` | Whole after 4.8 s. Without standbys the copy alone took 31 and 38 s |
| The same: p99 until a spend is saved, in those 4.8 s | 3.9 and 3.6 ms, against 2.4 and 2.5 when calm |
| The same, during the refill | 17 and 22 ms: **7 and 9 times calm** |
| The same: a restart; the largest node of the first | 0.4 and 0.5 s; 63 MiB |

Ten nodes shared the VM's 8 cores and its disk, under 500 spends a second. [The journal](standbys.md#the-wait-during-a-refill) has what is known
of the wait. Ten million records have not been run with standbys.

As of `4421e78`, a spend takes 250 bytes of key and value, and the tree adds 2 to 4%. With the slots and clearances that wallets leave, it takes 731 after 90 s of
`trace market --rate 100`, of which 154 are the lab's genesis coins, and 501 with `--wallets 500`. Single commands with ids leave 925.
Those figures are from before the wallet's log, whose pages also stay for ever. [The journal](leftovers.md) has the method and each kind's share.

**The repair horizon** is simulated by `horizon`, as of `77a9026`, for 20,000 losses at 3% churn an hour. Every loss is silent and takes 48 s to evict. A year at peak is
33 million spends a node, of 731 bytes each. Disks hold 1.4 to 1.45 times what members alone would.

| History | Needs no copying | Repaired within 10 minutes: at 100 Mbit/s | At 1 Gbit/s | A node copies, on average |
|---|---|---|---|---|
| 1 year | 99.2% | **99.94%**, and 46% with `--standbys 0` | 100% | 3.4 Mbit/s |
| 3 years | 95% | 97.7% | 99.99% | 10 Mbit/s |
| 10 years | 81% | 84% | 98% | 32 Mbit/s |

`repair` sets that model beside real nodes. With 3 million records, at `64e7d17`, they had refilled 4 to 9% later than it said.

### Repairs on narrow links

Single runs, before and after the [streams](../docs/transport.md#streams) of `6b096b06`, as recorded at `fc52cdb7`. All but the first are simulated, by `crates/node/tests/node/narrow_links.rs`.
[The journal](streams-and-one-window.md#repairs) has the rest.

| Copy | Before, s | Measured |
|---|---|---|
| An empty node, on real processes, at 1 Mbit/s with a queue of 100 ms | 183 | 115 and 113: 1.0 and 1.26 times what the link needs |
| Chunks at 2 Mbit/s; at 500 kbit/s, with that queue | 46; 298 | 25; 102 |
| Ranges at 2 Mbit/s, with that queue; with an unlimited one | 76; 44 | 49; **49** |
| 75 MB at 80 ms, with 2% loss; with 10% | 87; 405 | 16; **449** |

### Scale

[The journal](old-networks.md#an-idle-node-at-three-ages) has the cost of an idle node among 40,000, at three ages of the network.

`scale --nodes N --seed 731 --seconds 10` simulates nodes and wallets, and counts them together, without upkeep, transport or disk. The table is of `f6fb458`,
so read it for its shape. Messages and bytes stay flat as the fleet grows. **That is not shown for CPU,** which probably rises with the simulator's cache misses.

| For one payment, among | 25 nodes | 100 | 400 | 1,600 | 6,400 |
|---|---|---|---|---|---|
| Messages | 472 | 387 | 387 | 396 | 416 |
| KB | 86 | 71 | 69 | 74 | 82 |
| CPU, with the simulator's, ms | 4.4 | 4.1 | 5.1 | 5.9 | 6.8 |

`scale --nodes 40000` simulated an hour of churn with no violation, in 41 minutes and 27 GB on 12 cores of a busy machine
([journal](scale.md), as of `3abe7dc`). Lookups add 40 messages and 14 KB to a payment there, as they do at 6,400
nodes. The busiest node sends 10.8 KB/s.

### Gateways

    thistle-lab gateway --rtt-ms 50 --hop-ms 20 --mbit-per-s 320 --payments 50

These are single runs of a debug build at about `8e770c49`, with 12 nodes, **on a shared machine whose load was 30 to 43.**

| Until the recipient can spend | Median | Slowest of 50 | Beside 5,000 wallets | Slowest |
|---|---|---|---|---|
| By UDP | 182.4 ms | 194 | 181.8 | 191 |
| By UDP, with the hop's 20 ms added to each round trip | 222.7 | 256 | 222.5 | 232 |
| Through the [gateway](../docs/gateways.md) | 223.1 | 257 | 223.4 | 232 |

In their first minutes online, 5,000 idle wallets use 6 to 8 Mbit/s. With a payment to each, they raise the node's memory by 110 to 140 MiB at its peak. The kernel's buffers are not counted.

| `--mbit-per-s` | Paying all 5,000 at once |
|---|---|
| 320, as above | 27 s |
| 100, with no delay | 34 s |
| 32, the default, with no delay | [Only 4,107 in 126 s](bugs/payday-overloads-a-gateway.md) |

### Commands

A row that names no commit is of `f6fb458`. The wallet commands ran against `thistle devnet --nodes 12`. The `payout_file` example made the rows.

| Operation | Command | Measured |
|---|---|---|
| Start a wallet | `thistle wallet balance` | 0.13–0.15 s |
| One payment, nine runs | `thistle wallet send` | 0.15–0.16 s |
| Pay 40,000 rows, three runs (`443c6e45`) | `thistle wallet payout` | 3.6–4.0 s. All 60 sampled proofs passed, with the recipients offline |
| The same by a lab wallet, on 100 nodes at 80 ms (`443c6e45`) | `experiments/the-settle/measure.py`, with `payroll` | All final after 5.6–6.4 s |
| Restore a wallet of 3 receipts; the same after a payout of 40,000 | `thistle wallet restore` | 0.15–0.20 s; 0.7–1.3 s |
| 1,000 [paid chunks](../docs/embedding.md#paying-for-storage) a second, three runs (`a6c277d8`, no LTO, 7 nodes, on 7 shared cores of a VM at a load of 120) | The `storage` example, with `1000 30` | 994–996 a second; p50 189–314 ms, p99 0.5–2 s. A run at a load of 148 reached 833 |
| 2,000 waiting webhook events, to a receiver that takes 20 ms (as of `2cca746`, a busy machine) | `experiments/invoices/webhook-rate` | 44 a second; 4,158 with `--webhook-events 100` |
| A history of 200,000 payments (`10469168`, 7 busy cores) | `experiments/job-sizes/measure.py` | A shop's restore 12 s and 165 MiB, a payer's 15 s; `history` 1.1–2.6 s; `verify` 27 s and 285 MiB; an idle `sync` or a join 0.6 s |
| A cold recipient's check at depth 1, 1,000 and 10,000 | `walk` | 14 requests each; p50 1.74, 1.71, 1.71 ms |
| Walk 10,000 ancestors | `walk` | 0.54 s; at 80 ms 2.4 s, or 0.26 s cached |
| Audit 211,000 spends | `walk` | 4.9 s, or 2.2 s cached; 11.9 s at 80 ms |
| Audit 1.5 million spends (`a56604e`, a quiet 8-core VM) | `walk --spends 1500000` | 57 s; 101 s at 80 ms. Under load, 1 million took 136 s |

## The full size of 0.2.0

One run of [`trace collective`](../docs/lab.md#the-full-size), at `bc19c5c`: 40,000 node processes on 216 VMs of 3 cores, in three sites, and wallets on
43 VMs of 2 cores in a fourth. Sites were 80 ms apart, with an MTU of 1,500. The VMs' traffic went through tunnels that use their cores, and their
speeds vary. Genesis had 3 million wallets, of which the trace named 2.2 million. 400 nodes lied, 235 joined and 235 left.

**These waits are of an easier path than Peak's.** A third of the links between nodes stayed within a site, with no added delay.
And many payers made only one payment, from a genesis coin, which needs no parent check. A network in daily use would be nearer the median of 414 ms that Peak had then.
The loss of a machine with 500 nodes has been survived only [in simulation](congestion.md).

| Offered, payments a second | For | Final a second | Spends a second | Final, ms: p50 | p99 | p99.9 | Backlog at the end |
|---|---|---|---|---|---|---|---|
| 3,000, with a machine lost for 2 minutes | 600 s | 2,999 | 6,114 | 329 | 606 | 963 | 1,256 |
| 4,500 | 20 s | 4,429 | 9,007 | 527 | 1,075 | 1,624 | 2,619 |
| 6,300 | 60 s | 5,578 | 10,707 | 2,314 | 38,146 | 41,752 | **45,468, and growing** |

At 8,100 the backlog passed 100,000, and the load stopped. It had drained 36 s later. In the hold a payment cost 516 datagrams, 148 KB and 66 ms of
node CPU, upkeep included. The largest node took 48 MiB.

| Check | Result |
|---|---|
| Payments | All 2,454,411 that were offered became final. |
| The lost machine, 185 nodes | It pushed 21 groups beyond 2 faulty members. Of 42 spends read there, 23 stalled, for up to 123 s, and all were then answered rightly. Payments that met those groups waited up to 119 s. The worst 5 s had a p99 of 1,346 ms. |
| Burns; repair | 5.1 s; 260 s at worst |
| The audit | Balanced, with no fault: 5.1 million spends in 7 minutes |
| The history, 17 million events | No violation of any rule but `balance`. 3.5 million of the 5.0 million spends were read back. |
| Last balances | **390 of 1,954,215 were short,** by at most 0.5%. Only 230,272 wallets had time to sync first. |

All 390 were shops, whose sync merges small coins, and that build showed them as pending meanwhile. The lab's crowd of last syncs made 6,747 run out of time.
For 173 of the shops the shortfall is exactly the merges that the history shows half written. For the rest such a cause is [likely, and not proved](full-size.md#390-balances-were-short).

## The full size of 0.5.0

**40,000 nodes held 6,000 payments a second for 10 minutes, through the loss of a machine of 500. Every goal for waits was missed, 7 burns were late, and the audit was not finished.**

This is one run of [`trace target`](../docs/lab.md#the-full-size), a few commits before 0.5.0 and without link-time optimisation. It had 3 million wallets, coins with parents, 80 ms on every link, 3% churn an hour,
400 liars at random places, and 30% of payments to one shop. Nodes ran 250 to each of 158 VMs of 8 cores, and 500 on the one that was destroyed. Wallets had 76 more.
The VMs' speeds vary, and their tunnels and supervisor took about 2 cores of each. Before the loss the median VM was 92% busy.

| Stage | Goal | Final a second | p50, ms | p99 | p99.9 | Waits over 5 s |
|---|---|---|---|---|---|---|
| 6,000 a second for 5 minutes, with a payout of 40,000 rows | p99 500, p99.9 1,000 | 5,994 | 384 | **4,891** | **8,509** | **16,868** |
| 5 minutes more, in which the machine is destroyed | The same, and none over 5 s | 5,993 | 472 | **1,860** | **3,411** | **447**, 6 of them in groups with 3 faults |
| 12,000 a second for a minute, and then 6,000 | The backlog clears in a minute | 9,716 | 3,454 | 116,583 | 132,694 | **It cleared after 2 minutes, once the load had ended** |

| Check | Result |
|---|---|
| Payments | All 4,737,164 became final |
| Balances and spends | All 2,552,844 balances were exact, and all 7,004,336 spends were read back |
| Repair | 323 s at worst |
| The history, 47.5 million events | **7 of 1,480 double spends were not shown as burnt by every member within 60 s.** No other rule was broken, but for the audit |
| The audit | **Stopped after 4 minutes, with no verdict,** as the machines had to be returned |
| Real served wallets, to a known shop | Median 381 ms, and 898 at worst, of 90 |

Before the loss a node used 1.8% of a core, against a goal of 1%, and 10 fsyncs a second. Nodes and wallets sent 39 KB a second for each node. The largest node took 92 MiB, against 64, and the fullest 471 MiB of disk.
[The journal](full-size.md#the-full-size-of-050) has what is known of the causes.
