# An honest benchmark

**The problem.** The README said 4.5 round trips, and a shop's API took 6.5 to 7.5. Lab wallets share routes and keep no disk or ids. Their payers spent
genesis coins, which skip the parent check, and every link had the same delay, which batches a burst.

## Choices

| Question | Chosen | Not chosen, and why (none of these was built) |
|---|---|---|
| How to delay a product that must have no option for it | Nodes hold a real wallet's datagrams for the whole round trip. With equal delays that only shifts the wallet's clock | A relay would have to rewrite the addresses in zones. `netem` needs privileges |
| Where coins get parents | Each payer pays itself and syncs before the clock starts, on its own thread | One wide payout is far cheaper, but gives a thousand coins one hot parent. And a wallet imports only genesis coins without a settle |
| Which wallets are timed | New payers and shops in each round | Lasting ones soon know every zone of 300 nodes, so no shop would be new |
| How messages are named | By their variants' names | A table of kinds goes stale with each change of the protocol |

The prologue took 6 s for 4,828 payers on 200 nodes at 80 ms. It has not been run at the full size. Coins with parents took Sparse at 0.2.0 from 428–458 messages
to 530, so targets that were set against the former became harder.

## Beside 0.2.0

0.2.0 is `bec82f2` with `experiments/real-wallets/lab-on-0.2.0.patch`. The methods are with [the earlier figures](earlier-figures.md). Both tables are of three alternating runs.

| Real wallets, median ms | 0.2.0 | `09330bf` |
|---|---|---|
| POST to a known shop; a new one | 547–549; 629–632 | 340–342; 340–343 |
| Minted or prepared id | None | 256–259 |
| `send --id` until final; until it exits | 528–572; 651–748 | 324–353; 386–391 |
| `sync` | 982–1,020 | 496–538 |
| Requests of `send` and `sync` | 141–183 | **179–242** |
| Of those, `Peek`s; `Locate`s | 39; 28–33 | 88; 3–9 |

The requests went the wrong way: a sync is twice as quick, but makes more `Peek`s and twice the `List`s. In both versions each further receipt adds 7 `Peek`s.

| Sparse | 0.2.0 | `098d0ea` |
|---|---|---|
| Node CPU, ms, at 80 ms; with no delay | 55.5–60.5; 46.4–49.6 | 34.8–35.2; 27.6–29.0 |
| Turns | 445–447; 327–333 | 316–318; 229–231 |
| Messages; fsyncs; key agreements | 529–532; 53.9; 143 | 343; 36.9; 0.6 |
| Final, ms: p50; p99 | 368–369; 446–449 | 245; 323 |

The longer loads ran once each, with thin LTO, so they show no spread.

| p50; p99 ms; messages | 0.2.0 | `09330bf` with `098d0ea` |
|---|---|---|
| Peak | 423; 519; 374 | 295; **4,256**; 236 |
| Shops | 500; 617; 400 | 271; 385; 238 |
| Long, cut to 72 s | 77; 889; 368 | 39; 87; 211 |

In that Peak run the VM's processors waited 206 s for the host's, against 1 to 11 s in the other five. The long waits lie in two windows of 5 s, and the rest have p99s of 337 to 526 ms.
We suspect the host, and have not shown it.

The shop's API has slowed since `f6fb458`, from a p50 of 17 ms and a p99 of 27 to 38–41 and 93–321. [The causes](shop-api.md#why-the-api-slowed-after-020) were traced later.

## Measured again

At `83c1d98`, with [guards](guards.md), on other VMs of the same kind. Their tunnels added 2.8 ms at the median. The earlier code was not run on them, so the two columns cannot tell code from machines.

| Real wallets, median ms | `09330bf` | `83c1d98`: three runs |
|---|---|---|
| POST to a known shop | 340–342 | 349, 343, 343 |
| Minted id | 256–259 | 263, 258, 259 |
| Lab wallets in the same runs, which keep no disk | Not noted | 258, 257, 254 |
| `sync` | 496–538 | 505, 543, 495 |
| Requests of `send` and `sync` | 179–242 | 137 |

## The last runs

One each, of `5c002e8`, which [spaces turns only on full cores](a-turn.md#spacing-turns-only-on-full-cores). The last column is how long the VM's processors waited for the host's.

| Load | p50; p99, ms | Turns | Before that change | Host's delay |
|---|---|---|---|---|
| Peak | 262; 348 | 75 | 295; 4,256, on a busy host | 4 s in 122 |
| Shops | 356; 450 | 18 | 271; 385, with 47 turns on a quiet host | 238 s in 95 |
| Long, 5 minutes | 63; 166 | 3.8 | 39; 87 over 72 s, on a quiet host | 161 s in 397 |

So these runs cannot tell the change from the host. In Shops the turns were spaced widely, though most of it needs only half the cores.
Long's windows had p99s of 66 to 263 ms, with no jump each minute.

## Three runs each

After [the shared disk](a-shared-disk.md) and [the work on the tail](the-tail.md#the-slowest-percent-without-votes), with standbys and quick eviction.
Sparse alternated with 0.2.0 three times. There was time for only one run of 0.2.0 under Peak and Shops, and for none under Long. In brackets: the seconds for which the VM's processors waited for the host's.

| p50; p99, ms | 0.2.0 | Now |
|---|---|---|
| Sparse | 367–368; 447–448 | 245; 247–248 |
| Shops | 505; 634 (39) | 276; 401 (10), 275; 400 (3), 278; 361 (16) |
| Peak | 423; 539 (21) | 274; 419 (19), 266; 384 (2), 276; 391 (31) |
| Peak with no standbys | | 273; 361 (26) |
| Peak at `85511e3`, before all this | | 267; 448 (6) |
| Long | | 65; 153 (7) |
| Sparse: node CPU at 80 ms; with no delay | 55.6, 51.9, 55.7; 46.6, 46.9, 45.7 | 35.2, 36.9, 36.1; 29.0, 29.3, 28.9 |

**Peak's 348 ms did not repeat,** not even on nearly the same code, so that one run was a lucky one. Calm windows have fallen by about 20 ms, but p99 is set by the third of the run that follows a fault.
The restart of 32 nodes gave the worst window in two runs, with 703 and 630 ms. We have not traced it. That is where to look next.

**Shops' p99 was 357 to 368 ms in the trials of 15 s,** whose burst lasts 2.5 s. With the whole burst of 10 s it was 400 in two runs of three. We do not know why.

**Standbys cost Long its target in short runs.** Over 10 s, p99 was 70 to 84 ms without them and 114 to 263 with them, four times each. Their rounds have been paced since, and that pair was not run again.
Over 5 minutes, p99 drifts upward. Growing stores are our guess.

**At 6,000 payments a second** a payment took 5.0 ms of CPU, nodes and wallets together, in 2 turns and 1.7 fsyncs. That is 30 of the 32 cores, so the backlog grew by about 400 a second.
Batches can grow no further, so the target needs about a third less work for each payment, in a profile that has no peak.

| The floor in Sparse, if each datagram wakes a node | Count | µs each | ms |
|---|---|---|---|
| A payment's datagrams to nodes; its replies | 178; 55 | 30; 3 | 5.5 |
| fsyncs | 36.8 | 64 | 2.4 |
| Signatures; verifications | 14; 41 | 11.5; 17.9 | 0.9 |
| Upkeep's datagrams | 95 | 30 | 2.9 |

## The jump once a minute

A wallet archived exactly 60 s after its first change. Long's 10,000 wallets all become busy in its first seconds, so all wrote a page together. At 0.2.0 the p99 of 5 s windows was
110 to 178 ms, and 2,021 ms from 60 to 65 s. Counts show the cause, on 12 nodes with 500 wallets: `Clear`s were 0.1 a payment, but 3.0 at 60 s and 3.8 at 120 s.
One payout would line real wallets up in the same way, so we changed the wallet, which now waits 40 to 60 s at random. The `Clear`s then peaked at 1.3, and Long's worst window at 118 ms.
A wallet that is always a little busy writes a fifth more pages.

## The burn that took 12 s

It did not come back. We listed all 120 burns in a Peak run of each version. The slowest took 2.5 and 3.3 s. Those over a second fell just after the restart of 32 nodes at 45 s
(both versions), at 22 to 24 s (the run with the busy host), and once at the trace's end. A restarted member counts as running at once, and must catch up before it answers. That is our guess for the 12 s too.

## The figures of f6fb458

With votes, and with genesis coins. The baseline is `e819163`, and "today" is `f6fb458`.

A payment is about two spends. Lab wallets store in memory, and a person's wallet also waits for its disk.

| Load | Command | Seeds |
|---|---|---|
| Light | `trace calm --rate 500 --seconds 10 \| run - --nodes 100` | 710–712 |
| Heavy | `trace calm --rate 3100 --seconds 35 \| run - --nodes 100` | 710–712 |
| Long | `trace calm --rate 3100 --seconds 300 \| run - --nodes 100 --check-s 20` | 701 |
| Distant | `trace calm --rate 1000 --seconds 20 \| run - --nodes 200 --rtt-ms 80` | 720–722 |
| Cold | `trace cold --rate 1000 --seconds 20 \| run - --nodes 200 --rtt-ms 80` | 720–722 |
| Peak | `trace peak \| run - --nodes 200 --rtt-ms 80` | 720–722 |
| Cold peak | Peak, with `"cold":true` added to each payment to a wallet numbered 100 or more: 45% of them | 730–732 |

| Load | Code | Final, ms: p50 | p99 | p99.9 | Node CPU, µs a spend | Wallet CPU, µs a payment |
|---|---|---|---|---|---|---|
| Light | Baseline | 18–23 | 36–42 | 41–48 | 9,367–10,090 | 5,105–5,497 |
| | Today | 11–15 | 23–35 | 27–40 | 8,263–9,032 | 4,030–4,483 |
| Heavy | Baseline | 306–438 | 972–1,787 | 1,250–2,280 | 3,522–3,626 | 2,193–2,298 |
| | Today | 57–73 | 83–129 | 103–164 | 2,888–2,989 | 2,257–2,553 |
| Long | Today | 58 | 191 | 428 | 2,756 | 2,390 |
| Distant | Baseline | 493–519 | 600–625 | 670–720 | 6,984–7,062 | 4,917–5,163 |
| | Today | 414–485 | 503–528 | 542–561 | 7,653–8,239 | 3,838–3,881 |
| Cold | Baseline | 492–512 | 731–751 | 784–820 | 6,883–7,086 | 5,222–5,316 |
| | Today | 425–496 | 606–629 | 618–639 | 7,334–7,949 | 4,118–4,222 |
| Peak | Today | 408–418 | 497–512 | 590–674 | 7,202–7,403 | 4,144–4,207 |
| Peak, in the 5 s after a fault | Today | 407–421 | 501–512 | 585–693 | | |
| Cold peak, on a VM with a busy host | Today | 446–488 | 658–749 | 707–978 | 6,850–7,179 | 4,785–4,942 |

Peak is 1,000 payments a second for a minute. 10 nodes lie, 32 are killed for 30 s, 6 join and 6 leave. Its slowest payment
took 971 ms. Long saved 6,065 spends a second, and its backlog stayed near 300 payments, with peaks of up to 1,018.
At 80 ms today's nodes take more CPU a spend than the baseline's, but a payment makes fewer spends.
