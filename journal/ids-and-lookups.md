# Ids and lookups: three round trips for real wallets

**Problem.** [Marks without votes](no-votes.md) made a payment final in 3 round trips, but only for lab wallets, which share routes and use no
ids. With 80 ms between all ends, 0.2.0's `POST /v1/payments` took 537 ms to a known shop and 617 to a new one, `send --id` 561, and a `sync` with one
receipt 1,111. Beyond the protocol's own share, that was the id's Prepare, lookups made one after another, and the archive.

## Timelines

| Round trip | Caller's id | Early id | `sync` | Cold recipient |
|---|---|---|---|---|
| 1 | Prepare | Accept, note | List, pages, coins | Look up the inbox, and a second group |
| 2 | Accept, note | Write, settle, tips | Take | Watch, and take the first notes |
| 3 | Write, settle, tips | **Final** | Settle, prepare the page | Look up the settle's group, tip |
| 4 | **Final** | | Final | Settle: **final** |
| 5, 6 | | | Page, clear | |

A command's `send` is the first column, with the coin's Prepare beside the id's.

## Each change by itself

Round trips on the virtual network with 100 nodes, with one change off at a time (`experiments/early-ids/switches.patch`).
`crates/wallet/tests/wallet/round_trips.rs` pins the right column.

| Change | Of | Without | With |
|---|---|---|---|
| A minted or prepared id | A served payment | 4 | 3 |
| Learning all zones | The same, with a caller's id; an early one; a command's | 4 or 5; 3.5 in the first that differed; 5 | 4; 3; 4 |
| The inbox's lookup beside the Prepares | A command with no routes at all | 6 or 6.5 | 5 or 5.5 |
| A page's winner uses round 0 of the next | An invoice, or the wait before a payment's 200 | 2 | 1, and 7 requests fewer |
| Preparing a command's page early | A `sync`; a `send`'s page | 7; 2 | 6; 1 |
| Taking the first notes unlisted | A cold recipient | 5 | 4 |
| Looking up a second group | The same. With neither it is 6 | 5 | 4 |
| Tips leave with their write | Settling 4,000 notes after an outage, on 7 nodes | 37 s | Under 6 s |

The last was a fault. Tips left at once, their writes queued for longer than the second that vouches are kept, and each write then
waited out a timer for vouches that had come and gone.

## Skipping Prepare

Round 0 is below every prepared ballot, so it needs no promise if only one value is ever proposed there. Change already used that. An id
that a run has just drawn qualifies too, but unlike change it leaves the process: its caller may take it to another copy, or cancel it there. That
is plain Paxos, since every other run prepares. `experiments/early-ids/model.py` finds no second decision in 583,904 states, with 4 members, one liar, two rivals and a
refusal. It fails if the right is stored, can be told from the id, or is used again. The model was written after the code, and before it landed.
It leaves out generations and coins, which the storms cover: one in which any run may use round 0 gave two receipts for one id in 4 of the first 10 seeds. As built, the storm of payments passes seeds 0 to 115, and that of refusals 0 to 315.

A request counts as "asked again" after a refusal only for the first look at its id's slot. An early ballot is a look made *before* the request, so it
must not use that up. Otherwise an id that was prepared, cancelled elsewhere and then really ordered would be refused.

The price is that an early id's group has not just answered. If it has stalled since, the intent holds its coins, where a Prepare would have held none. So
a command's own id still prepares, which costs no time beside the coin's Prepare.

That also closed a way to pay twice. A command used to store its id, meet a stalled cell, give the id up and draw another. A backup from that second paid
the first id when the cell reopened. Now an id is stored only after its Prepare, and a stored one is never given up.

Pages get the same right from a nonce, without which two copies could both find "their" bytes decided.

## Options that lost

None of these was built, but for the last.

| Option | Why |
|---|---|
| A payment with no `id`, which the server mints | Its caller could not repeat it. Minting first costs one local request. |
| Ids in buckets under one Prepare | It pays twice with no liar: a failed Accept lands on a sixth member, and a third run takes it. |
| Round 0 for any id, decided only if all 7 accept | One dead member, which is the usual case in Peak, brings the round trip back. Not modelled. |
| Routes inside notes | A known zone or a relay does the same. |
| Accept before the order's fsync | It saves 1 to 7 ms, but a crash could leave a payment that no list shows. |
| Not waiting for a sync's clearance | The process may exit first, and the next sync then fetches the note again. |
| Asking about one known zone every 30 s | An idle wallet sent more than its renewals, and would need 3 days for 10,000 zones. The first request to a changed group corrects it anyway. |

## The caller's id in three round trips

We looked again, on paper, for a way to send the id's Accept with the first write. All fail on one point: a later run hears 5 members, 2 of whom lie, and must tell which of
two values that nobody prepared may have been signed.

| Option | Why it fails |
|---|---|
| The Prepare carries the pointer, and a run that sees no other signs at once | Two runs cannot both sign. But a third that finds both pointers cannot tell which did: 3 honest members against 2 and the liars looks like 1 and the liars against 4. |
| The same, with 6 or 7 members needed | Then it can count, but handovers and copying merge slots by ballot and would lose the count. With 6 it can also wait for ever on two dead members. |
| One run holds round 0 of all ids, as it does of the next page | The right can never be taken back from a run that may still be alive, so the first crash ends it for good. |

So we took out what waiting we found: the shop's event no longer waits for the wallet's fsync before that of the books. It cannot be seen in [the measurement](real-wallets.md#measured-again).
Of 343 ms, 320 are the delay, 11.5 the tunnels, about 6 the four rounds at the nodes, and 5.5 both ends' HTTP, keys and disks: that split follows from the rows of three and four round trips.
With the nodes' disks in memory it was 343 and 346 ms, against 343 and 344 on disk, so their fsyncs are not the cause.

## Requests: a miss

This was the state before [guards](guards.md). The aim was 80 for a `send` and a `sync` together. They make 172, and 7 more for each coin that the recipient already has. 0.2.0 made 120 to 134.

| | Requests |
|---|---|
| `send`: Prepare and Accept for the coin, the id and the page | 42 |
| `send`: note, write, tip | 21 |
| `sync`: list, take, settle, relay | 18 |
| `sync`: page and clearance | 21 |
| `sync`: the next page's place, and the new coin | 14 |
| `sync`: the spare inbox, and 7 places that a writer may have [passed over](../docs/stalled-cells.md) | 56 |

The first four rows are 102, and each is a write or a read that a promise needs. Asking 5 members first would make that about 75, but then one dead member
costs a timeout. The last row could fall to 21 if a writer had to raise a flag in one of two slots before it passed over a place. That is a new stored
format for a fifth of the requests and no time, and is not built. Lookups are gone from both commands once a small network's routes are on disk.

## On real processes

Debug builds with `--rtt-ms 80`, on 32 cores that other work kept at a load of 120 to 280. Medians in ms of 8 to 20 payments, from
`trace calm | run - --real-wallets`. The commands' rows lack the unlock, whose own noise is larger than their differences. Every run is listed.

| Nodes; load | New shop | Known shop | Minted | Prepared | `send` | `sync` |
|---|---|---|---|---|---|---|
| The aim | 340 | 340 | 260 | 260 | 430 | 560 |
| Round trips alone | 320 | 320 | 240 | 240 | 320 | 480 |
| 280; 120 | 345 | 347 | 272 | 265 | 370 | 502 |
| 200; 180 | 370 | 373 | 294 | 302 | 364 | 498 |
| 100, with half the samples and steps logged; 150 | 378 | 386 | 320 | 320 | 539 | 377 |

In the last run the two wallets computed for about 2 ms of a payment. Their three fsyncs (the order, the receipt, the shop's books) took 0.6 ms each at
best, and 3 to 7 ms at the median. The rest was spent at the nodes, or waiting for a core.

Lab traffic at a tenth of its rate, 100 payments a second, with no violation in any run:

| Trace | p50 | p99 | Load |
|---|---|---|---|
| `shops`, 100 nodes, 5% cold | 273 | 356 | 160 |
| The same without the two changes for cold recipients | 299 | 1,470 | 205 |
| `peak`, 200 nodes | 558 | 2,954 | 280 |
| `peak` again | 326 | 1,120 | 145 |

So Peak's aim of 270 and 350 is not shown, and the second row says more of the machine than of the change. On the virtual network, with as many dead and lying nodes as
the groups can bear, each of 30 payments takes 3 round trips. That leaves out joins, departures and evictions, and so does not show that Peak's tail is only the machine's.

## What is left

- A lookup goes to the group that last answered, and names its address in full. For a cold recipient that is its inbox's group, which so learns the paid key. Tips
  take care to avoid that, and lookups do not. A wallet that knows all zones makes none.
- A tip that is lost, or that goes to a group which has since changed, still costs its write a timer.
