# Earlier figures and their targets

Runs of the code before 0.4.0, with the targets of their day. [The manual](../docs/performance.md) has the present figures, and [the cost of the fixes](cost-of-the-fixes.md) compares two releases.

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
| [10 million records](../docs/performance.md#history): repaired in 5 minutes, restarted in 5 s | Met | Since standbys, only 3 million have been run. |
| The same: p99 within 1.5 times calm | **Missed** | All members read each chunk at the same moment, and the copiers' merges share the machine. Their shares are not known. |
| 350 bytes a record on disk | Met for spends, **missed** with slots | Wallets' archive pages stay for ever. |
| [An idle node](../docs/performance.md#scale): 20 MiB, 0.1% of a core, 3 KB/s, its roster in 10 s | Met for traffic and the roster at any age; **missed** for CPU, and for memory once the network is old | [Up to 22 MiB and 0.16%](old-networks.md#an-idle-node-at-three-ages). The store of old left facts and the latest departures take about 2 MiB. |
| A payment's cost is flat as the fleet grows | Met for messages and bytes, **not shown** for CPU | Probably cache misses in the simulator, and a crowded machine in real runs. |
| [A cold check](../docs/performance.md#commands) within 20% at any depth; 10,000 ancestors in 10 s; an audit of 20,000 spends a second | Met; the audit only on loopback | At 80 ms it waits for round trips too. Under load on 8 cores, it shares them with the nodes. |
| [The full size](../docs/performance.md#the-full-size): 6,000 spends a second for 10 minutes, p99 1 s, burns in 60 s, repair in 10 minutes, a balanced audit | Met | |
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
