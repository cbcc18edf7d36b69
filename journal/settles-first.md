# Settles first, and what else a busy node can save

Three goals: 0.9 of the best rate at twice the load, more bare spends than the baseline's 9,000 a second, and nodes and wallets
together under 4.3 ms a payment. **Only the first was met, and not among 512 clients.**

*Quiet* is a 32-core AMD EPYC VM that ran nothing else, with thin LTO and the two commits in turn. *Shares* are of `perf`'s samples, on 4 cores of a VM
whose load was 100 to 230, without LTO. That VM has no counters of instructions. Two fleets side by side got very unequal parts of those cores, so no time from it counts.

## Overload

Offered twice its capacity, a network of 7 kept 0.6 of its best rate. A member serves the oldest request first. Behind a backlog a write has waited for
seconds in its client, and its settle is always new. So members served writes, and settles piled up. Each late settle also sends its spend's witness to disk.

Now a settle that brings its vouches counts as a minute older than a write, as a write already did against a `Prepare`. All members still choose alike,
and subnets still come first, so false vouches gain nothing beyond their sender's share.

`saturate --nodes 7 --seconds 5 --offer 2 --threads N`, quiet, one run each. Each thread is a client with an address of its own. The two builds differ in that one rule.

| Clients | By age: the best rate; overloaded | Share | Settles first | Share |
|---|---|---|---|---|
| 8 | 6,736; 4,008 | 0.60 | 6,945; 6,599 | **0.95** |
| 128 | 5,008; 2,944 | 0.59 | 5,575; 5,153 | **0.92** |
| 512 | 5,085; 2,478 | 0.49 | 4,605; 3,860 | 0.84, **missed** |

An earlier sitting, in which the new build also had [the lanes](#eight-lanes), gave 0.61 and 0.53 → 0.97 and 0.98 for 8 clients, and 0.50 → **0.87** for 128.
So 128 clients are at the goal's edge. Among 512, a quarter of all requests are repeats even at the best rate. Their loss was not traced.

**The price.** In a closed loop the wait moves from the settle to the write, so `saturate`'s `saved_ms` rises, from about 160 to 260. The whole takes no longer.
A member that lags can now meet a settle before its spend, and then denies that spend. Each denial scanned the table of doubts, which was 2.8% of an overloaded node.
A node now remembers that the table is empty.

**A wrong guess.** A turn takes 128 datagrams from one subnet, and a busy network's write is two. We thought that this cut turns short, and took 512
(`longer-intake.patch`). One client's spends for each sync were 15.2 and 16.9 before, and 16.4 and 16.8 after. It was taken out again.

## Where the time is

| Share of a node, % | Bare spends | 350 payments a second on 12 nodes | 120 on 24, at 80 ms | Sparse: 9 on 60 |
|---|---|---|---|---|
| Commits, on ext4 | 12 | 16 | 22 | 31 |
| Checking signatures | 14 | 14 | 15 | 6 |
| Hashing and expanding certificates | 8 | Under 2 | 1 | Under 1 |
| Signing, and its bookkeeping | 5 | 2 | 3 | 1 |
| Serving, with the store's reads | 15 | 13 | 10 | 4 |
| Copying between neighbours | 4 | 11 | 8 | 5 |
| The store's threads | 4 | 9 | 3 | 0 |
| Sockets, ciphers and codecs | 14 | 12 | 15 | 23 |
| Across all rows: the allocator | 10 | 8 | 5 | 3 |

Those are of `b621f877`. The lab's own look at its instructions, for each datagram, is another 1 to 2.6% of every node that it measures.

## The roofline of signatures

| For one input, a member checks | Count | At 7 members, ms |
|---|---|---|
| The owner's signature, with its parent's certificate | 6, in 85 µs | 0.6 |
| The vouches, less its own | 4, in 62 µs | 0.4 |
| It signs twice | 2, in 37 µs | 0.3 |

So a bare spend needs 1.3 ms while each request has a turn to itself. At saturation 32 statements share a root, and only the owner's signature is left: 15 µs, or
0.1 ms for the group. Nodes take about eight times that, and no other part has over 7%. The baseline's spend was one record, and today's is two.

## Each change by itself

| Change | Gain | Kept |
|---|---|---|
| A commit keeps `synced.N` and its folder open, on ext4 and XFS | 13 system calls became 8, by count. The two opens alone were 1.0 to 1.4% of a node | Yes |
| A keeper's signature joins the turn's batch | Its check alone was 0.7 to 0.9% of a node, and is about half as dear in a batch | Yes |
| A settle's mark looks for no slot | One read of the store fewer | Yes |
| An acknowledgement is shared with its cache, not copied | Signing's bookkeeping went from 2.1 to 1.9%, which is within the noise | Yes |
| A client copies a request only as it leaves, and its tables use a quick hash | The allocator went from 21 to 13% of the generator. | Yes |
| Batches in eight lanes (`eight-lanes.patch`) | See below | No |
| Parity from a KiB of tables (`parity-tables.patch`) | 987 → 629 µs a MiB, or about 1% of a busy node | No: too little for arithmetic of our own |
| The shared parts of Merkle paths are hashed once (`shared-paths.patch`) | 9.4 → 8.9% at saturation. A miss of the cache costs as much as the hash | No |
| Debian's mimalloc 2, preloaded | The allocator went from 12 to about 8% of a saturated node, and from 21 to about 9% of the generator | No: [sparse nodes gain nothing](a-turn.md), and it takes more memory |

The patches are in `experiments/cpu`.

### Eight lanes

With AVX-512 IFMA, eight square roots go at once, and then eight digits of one scalar. It took 400 lines of field and curve arithmetic, and one `unsafe` call.
It agreed with the library on all of our odd points, and on 400 random sums with extreme digits.

| Signatures with different keys, µs, the best of 300 | 1 | 2 | 4 | 6 | 16 | 64 |
|---|---|---|---|---|---|---|
| `curve25519-dalek` | 29 | 41 | 62 | 85 | 207 | 983 |
| Lanes | 32 | 35 | 47 | 53 | 102 | 320 |

Checks went from 14–17% of a saturated node to 5–8%. **It is not in the product.** Thistle stands on well-kept libraries, and a slip in such arithmetic could pass a
forged spend. It helps only some processors, and hardly the small batches of a real fleet. A library that offered it would be worth taking.

## On paper

| Idea | Why not |
|---|---|
| Keyed hashes beside vouches, with the signature to fall back on | It saves the second row above, or 3 to 5% of a node, for new forms of `Settle` and of its answer |
| A member checks only 3 signatures of a parent's certificate | That shows a mark, and not that the settle is saved |
| A payer hands vouches on unchecked, since its links are authenticated | One liar would then add a round trip to every payment |
| No check of an `Accept` that comes from its owner's link | The link's key is not the owner's, and binding the two is a check as well. Neighbours need the signature anyway |
| One flush for the frame and the name | A power cut could leave the name ahead, which is how a restored backup looks |
| Sync the folder only after `inotify` has seen a reader | A backup from a snapshot reads nothing that it sees |

## What stands in the way

Quiet, with the log's and the listings' fewer messages and the bridge, and no violation:

| Load | Goal | Measured |
|---|---|---|
| `saturate --nodes 7 --seconds 4`, spends a second | Above 9,000 | 7,373, 8,215 and 7,806. In the sitting before, `189674c4` had 6,104, 7,482 and 6,626 |
| 6,000 payments a second for 12 s on 100 nodes, one run: node and wallet CPU, ms | 4.3 together | 4.7 and 1.7, with a backlog and a p99 of 8.8 s |

In a real fleet the limits are the commit and the number of turns. At saturation a node is one thread, with no part left that is worth over a twentieth but the signatures.
Checking requests on other threads would lift `saturate` on 7 nodes, and give nothing to a machine that runs a node on each core, so it was not built.
