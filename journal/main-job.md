# The main job and its target

**The job.** One wallet pays another, and the payment becomes final. **The number** is the 99th percentile of that
wait at peak load, with churn and faulty nodes. The goals are 6 network round trips, and a quarter of FastPay's
CPU for each spend.

**The baseline** is commit `e819163`, the first in which `thistle-lab run` and `saturate` both work. Later versions are
timed against it, alternately. [docs/performance.md](../docs/performance.md) has today's figures.

## Why this number

- *Final*, not *saved*. A payer can burn a saved spend for free, so a saved spend is not yet money
  ([finality.md](finality.md)). Timing the payer's half would hide the note, the settle and half of the round trips.
- *Open loop.* A payment's clock starts when it falls due, so waiting for coins or behind a backlog counts, and one
  that never finishes counts as slower than all others.
- *The tail.* A payment meets about five groups, so a hiccup in 0.2% of them is already its p99.

## The baseline, measured

Three runs on an otherwise idle 32-core AMD EPYC VM, with 4 to 8 s of load each.

| Run | Result |
|---|---|
| `saturate --nodes 7` | 624, 586, 582 µs of node CPU a spend |
| `saturate --nodes 200` | 1,978, 1,997, 1,922 µs |
| `run`, 200 nodes, 1,000 payments a second, 80 ms | p50 421, 395, 421 ms; p99 555, 522, 557 ms; 8,630 to 8,700 µs a spend |
| `run`, 100 nodes, 2,600 payments a second, no delay | p50 95, 102, 86 ms; p99 249, 285, 229 ms; 4,280 to 4,440 µs a spend |

The round trips were counted before any code was written ([finality-path.md](finality-path.md)), and the latency met
its goal from the first run. CPU did not.

## Wrong guesses

- **That a quarter of FastPay is 700 µs.** That came from another machine. Built and run on this one, FastPay takes
  about 1,950 µs, so the goal is under 490.
- **That `saturate` says what a spend costs.** It says what a spend costs when thousands share each fsync, signature
  batch and datagram. With real wallets on 200 nodes a spend costs 14 times as much: nearly every message is its own
  datagram and its own wake-up, and a payment also brings slots, a note and an inbox listing.
- **That the node's time goes to signatures.** In `saturate` they are about a fifth. The largest single item was a
  hash table: a spend was looked up some twenty times in a cache of 7 MB, and each lookup missed the processor's cache.
  Remembering absence halved the disk's filter probes, and a small table with a set of 8-byte fingerprints beside it
  took the lookups from 10% of the profile to about 6%. The rest of the profile is flat.
- **That a busy shop's inbox is cheap because it is nearly empty.** Listing it walked over every note lately cleared,
  5% of all node CPU in a 12 s run, and growing. Nodes now remember a busy inbox's ids.
- **That more wallet threads would cure the 100-node run.** At a quarter of its size on 8 cores, p99 was 167, 182 and
  283 ms with 4, 8 and 16 threads. The machine is simply full: in the nodes, signatures take 18%, sending 14%, fsync 12%
  and the store's reads 14%.
- **That overload loses its throughput to disk reads for votes.** They were 30% of one profile at twice the best rate.
  Skipping them changed nothing: 0.79, 0.68 and 0.73 of the best rate before, and 0.53, 0.71 and 0.66 after, on 8 cores.
  It was taken out again. The next suspect is that an acknowledgement frees a client's window, so fast members run
  thousands of spends ahead of the fifth, and reminders and commits follow.

## Where it ended

The wait met its goal at every size, up to 40,000 real nodes. What moved the tail was never raw speed: it was the pause of a cell that
changes hands ([the-tail.md](the-tail.md)), and retries under overload ([overload.md](overload.md), [congestion.md](congestion.md)).

CPU in `saturate` fell by about a fifth from the baseline, in steps of a few percent each ([cpu.md](cpu.md)). One was to keep the log's tail in memory, and
to sift out entries that a node already holds before reading the disk: 448–480 µs became 420–457, on a noisy machine. A real payment is still
about 350 messages, two thirds of them parent checks and votes ([fewer-datagrams.md](fewer-datagrams.md)). In the real fleet a node gets one write
every second or so, and batches nothing, so a spend there costs some 60 times what it does in `saturate`. That, and not `saturate`, is the figure to work on.
