# The client

## Async code on our own executor

Wallets, the audit, joining and the lab are all sequences of quorum operations, and the simulator must replay
them from a seed. Written as state machines, each would be mostly bookkeeping. On an ordinary runtime none would
replay. So `Host` is a `Machine` that owns a small executor, whose only clock is the time that it is given. This
was chosen on paper; nothing else was built.

## What the client believes

| Claim | Needs | Why not less |
|---|---|---|
| A zone | `f+1` members of one known group | Two liars from each of two groups are four voices and no honest one. |
| A refusal | `2f+1`, with `f+1` for the reason | The first design took `f+1`. Those can be two liars and one laggard while the others save the spend. |
| A burn | The proof, written back to `2f+1` | A later read could go back to valid. |
| That a true proof can be ignored | `2f+1` with no record of the key | The first design took `f+1`. After a write-back to three honest members and two liars, the liars and two laggards can all deny the record, and a later read would go back. |
| A toll | The `f+1`th highest demand | A higher one is paid only if the quorum needs it, and only out of a few percent of the time already waited. |

## Backlogs

Each node has a window for each kind of request, and repeats have one of their own, so that a stalled cell does
not block its nodes' other cells. Time in the host's own queue does not count against an operation's patience:
if it did, a long enough queue would send every request just as its caller gave up.

**Found by a test:** lookups first shared the window of reads. With 20,000 reads queued for one zone, the lookup
for another was never sent, and its reads failed as unavailable on a healthy network.

## Renewing a watch

A member forgets its watchers when it restarts. With renewals every 30 s, payments made after a whole fleet had
restarted took 21 to 28 s. The first fix let the interval grow with the time since the last note. By count that
adds about 25 renewals, of 7 messages each, to every isolated payment, so it was not kept. The second let it grow
with the watch's age, and broke the wallet's test of what an idle wallet may send. Now a watch is renewed every 3 s
for 45 s after it starts or meets an outage, and otherwise about once for each note, between 3 and 30 s. An old,
idle watch can still be deaf for 30 s after all its members restart.

A watch now starts at 5 members, and asks the others after a timeout. Any note that a majority holds is at an honest one of those. On 30 nodes, `List`s, their
replies and pushes went from 36.9 to 29.0 messages a payment in `shops` at 100 a second, and from 37.1 to 30.1 in `calm`. The second runs also had first answers that carry notes,
which account for up to 0.3 of it. About 5 of the 12 `List`s that remain are the young renewals, which we kept: they are what ends deafness after a restart.

## Overload

Offered twice its best rate, a group of 7 kept only a third of its throughput, and each spend cost nearly three
times the CPU. Each node's window moved by itself, so the fastest members ran far ahead of the fifth. Writes now
also queue for their group, 256 at a time. `saturate --nodes 7 --seconds 4 --offer 2 --backlog 32768`, on a quiet
32-core machine, alternately, two runs each:

| | Share of the best rate | CPU µs a spend under overload |
|---|---|---|
| A window for each node | 0.35, 0.35 | 1,505, 1,646 |
| And a queue for each group | 0.72, 0.61 | 808, 794 |

On a machine at a load of 85 the same comparison showed nothing (0.39 and 0.49 against 0.55 and 0.32). The aim of
0.9 is missed. One untested guess at the rest: behind a long queue a spend's parent is too old for the nodes' caches.
The queue is in the client, so it does nothing against many clients at once. [overload.md](overload.md) replaced it.
