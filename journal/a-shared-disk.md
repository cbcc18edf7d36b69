# Nodes that share a disk

**Problem.** Shops had gone from a p50 and p99 of 271 and 385 ms to 356 and 450, and Long's p99 from 87 to 166. In between, turns had come to be
[spaced only on full cores](a-turn.md#spacing-turns-only-on-full-cores), so that change was the suspect. But those runs had also met a busy host.

**Method.** A 32-core AMD EPYC VM that ran nothing else, with variants alternating and no LTO unless a table says so. Shops was cut to 15 s and Long to 10 s.
*Stolen* is the time for which the VM's processors waited for the host's during a run.

## It was not the spacing

| Spacing | Shops: p50; p99, ms | Long: p99 | Stolen in Long, s |
|---|---|---|---|
| On full cores only | 298; 404, 278; 400, 320; 410 | 188, 111, 97 | 19, 5, 0.3 |
| Always, as before | 311; 438, 280; 411, 281; 409 | 168, 167, 97 | 11, 37, 5 |
| Never | 295; 407, 322; 409, 304; 398 | 304, 299, 133 | 27, 3, 0.3 |

The two rules cannot be told apart. Long needs one of them, and its p99 otherwise follows the host.

## It was the disk

With no spacing at all, and half the cores idle, a node in Shops still took only 200 turns a second. And in every run, whatever its load or rule, all nodes together made
11,000 to 23,000 fsyncs a second, and fewer the busier the host was. So the one virtual disk was full. We inferred that from these counts, and did not time the syncs.

A full disk slows each sync until the batches are large enough: 200 nodes at 20,000 a second take 10 ms each. A node is then always in a sync. A request waits for
the rest of that one and for all of its own, and a payment has three such steps and a fourth that needs no disk. If each node instead syncs a little less often than the disk allows,
the queue goes, and a request waits only for part of a pause. With a pause of 8 times the wait for the disk, a simple queueing model gives 9 ms a step for 17.

| Shops, thin LTO | p50; p99, ms (stolen, s) |
|---|---|
| As it was | 347; 450 (17), 338; 421 (3), 370; 466 (48) |
| Only the commit waits, and turns go on | 305; 443 (2), 361; 447 (41), 319; 446 (48) |
| The whole next turn waits | 295; 381 (1), 348; 442 (24), 388; 522 (71) |

That host was too busy to show much. We had expected the first design to win, since tips and vouches pass at once. But it took twice the turns on a quiet host, and the burst
then filled the cores: its median was 386 ms, against 302 for the second. The second also leaves a turn what it was, so we built it, and ran it on a quiet host:

| Four runs each | Without | With |
|---|---|---|
| Shops: p50, ms | 276–303 | 274–277 |
| p99 | 396–401 | 357–368 |
| p50 in the burst | 333–338 | 279–283 |
| Node CPU for a payment, ms | 13.6–13.8 | 13.1–13.5 |
| Wallet CPU | 3.8–3.9 | 4.3–4.4 |
| Long: p99, ms | 134, 201, 245, and 653 on a busy host | 114, 130, 164, 263 |

The wait is measured from the node's quickest sync, so a disk that is slow but its own causes no pause. A disk that is slow in spells, under a merge for example, does: up to 16 ms for a node that
syncs over 60 times a second. We did not measure that price. A node at the full size's load syncs 3 times a second, and never pauses.

Both designs are in `experiments/turns/quiet-gate-and-syncs.patch`, as `DISK=1` and `DISK=2` with `CAP=16`. It applies to `7efa01d`.

[A later model](the-folders-sync.md) timed each step of a commit.

## Not built

| Idea | Why not |
|---|---|
| Sync on a second thread | Only the one step without a sync would gain, and each sync would cost two more wake-ups |
| Spare the inode's write, a third of a sync's requests | On ext4 without a journal it is forced. Flushing the device through another, clean file would avoid it, but nothing promises that this is durable |
| Answer a `Prepare` at the next sync that comes anyway | On paper 4 fsyncs fewer in Sparse, for a wait of 250 ms. A payer's second payment would wait too |
