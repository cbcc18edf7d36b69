# A node's cost, profiled again

**Nothing was changed, so the goals that [waking less](waking-less.md) missed get no gain here.** These are single runs of `ff6df764`,
on 4 cores of a shared 32-core VM whose load was 110 to 140. Shares and counts mean something, and times very little.

## Why `saturate` halved

In 0.4.0 the generator counts a spend after one write. Now it counts one after a write and then its settle. Those are two records, each
stored, synced and acknowledged by a group. So the two rates are of different units of work.

| `saturate --nodes 7 --seconds 3 --threads 2` | Counted a second | Node CPU for each, µs | For each record, µs |
|---|---|---|---|
| 0.4.0 | 3,540 | 480 | 480 |
| `ff6df764` | 1,384 | 1,098 | 549 |

The 14% that remain are within [one binary's noise](cpu.md). A chain of bare spends does cost twice what it did. Overload was not looked into.

## The profiles

Two fleets ran side by side under `perf`, at 80 ms, each on `trace calm --seed 5 --seconds 15 --wallets 1000`. Neither had a violation.
The busy one fell behind, so its turns were larger and fewer than on a quiet machine.

| | 106 nodes, 8 payments a second | 20 nodes, 100 a second |
|---|---|---|
| For one payment: messages; KB | 338; 177 | 198; 185 |
| fsyncs; turns | 73; 181 | 7; 13 |
| `Accept` and `Prepare`, of all requests | 59 of 106 | 47 of 91 |
| Stamps; messages of copying | 67; 47 | 1; 7 |
| Share of the nodes' samples, %: the kernel | 33 | 23 |
| The curve | 8 | 18 |
| Allocating, copying and comparing memory | 8 | 15 |
| The node's own functions | 7 | 5 |
| The runtime, the transport and streams | 8 | 5 |
| The store and its tree | 2 | 4 |
| The rest, such as collections, hashes and membership | 34 | 30 |

Both are as flat as [before](a-turn.md): no function has much over 7%. The wallets' logs make over half of all requests, so their number is still
the likeliest gain. In a busy node the next are the curve's square roots and inversions, and `memmove`, at 6% each.

## What stays

`strain.rs` and `spends/repeats.rs` were read, and no run was made without them. They pace repeats of parent checks and of polls, which are short messages.
[Streams](streams-and-one-window.md) carry only long ones, and only clients have the window, so neither replaces them.
