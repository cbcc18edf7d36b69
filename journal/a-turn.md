# What a turn costs

In a real fleet a node sees a few requests a second. It wakes for nearly every datagram, with cold caches. The load that shows this
is **Sparse**: `trace calm --rate 75 | run - --nodes 1000`. At `bec82f2` a payment took 25 to 30 ms of node CPU there, in 377 turns and
54 fsyncs. Sending and receiving took 5.0 ms, wake-ups 4.5, syncs 2.6, and signatures only 1.4. The goals were half that CPU and 36 fsyncs.

Figures here are from 70 to 200 nodes at Sparse's load for each node, on 12 cores of a 32-core AMD EPYC VM whose load average was 60 to 230.
One binary took 30 to 46 ms in different minutes, so variants ran *side by side*: at once, on the same cores, with the same trace.
Two copies of one binary then differed by 0 and 8%. Each figure is the lab's, from one run of 14 to 25 s.

## The profile is flat, and made of misses

Half of the samples are in the kernel. In the other half, a function that compares two integers took 0.4%, or about half a microsecond a turn.
A turn pays for each page that it touches, and hardly for what it computes. The sampled functions were 855 KB, on 513 pages of 24 MB of code.

We expected spare system calls, and `strace` showed none. A turn makes one `ppoll`, one `recvmmsg` and one send. There is no empty receive,
no second turn after a sync, and no other thread. The journal is padded already. Of the turns, 28% ended a timeout, mostly to send a stamp.

## Each change by itself

| Change | Node CPU, % | Kept |
|---|---|---|
| **Fat LTO and one codegen unit** | −16, −18, −22, −12, −15, −20, −9, −12 | Yes |
| One codegen unit alone | −14, +3, −12 | As part of that |
| One write of the store's head, not two | 0 to 26 µs less for each sync in the model below, or about 1% | Yes |
| `panic = "abort"`, on top of fat LTO | −10, −7, −1 | No: a panic in one API request would end the server, and Cargo has one setting for all programs |
| All code in huge pages (`huge_code.c`) | −11, −19. With fat LTO, −12 against the same parent, so no further gain | No: 11 MiB more resident, and it needs `unsafe` and a recent kernel |
| The node's crates side by side (`node_code.ld`); the same in huge pages | −1; −9, −3 | No |
| The sampled functions side by side (`--symbol-ordering-file`) | −9, −8 | No: the list holds hashes that change with every build |
| The heap in huge pages | −3, +3 | No: 7 MiB more |
| Debian's mimalloc 2; jemalloc, both preloaded | 0, 0; +3, −1. By the scheduler's clock −3, −3; −1, −3 | No |
| The `mimalloc` crate without huge pages, on top of fat LTO | +1, +8, −1 | No |

The files are in `experiments/turns`. [An earlier trial](cpu.md#7-nodes-a-flat-profile) had found no gain in fat LTO. It ran on saturated
nodes, whose caches are warm. On 12 busy nodes we measured −2, −11 and −1%, but the machine could not keep up with those runs.

Fat LTO shrinks the lab's code from 24 to 19 MB. Its price is the build, whose last step runs on one core: the lab took 12.5 minutes of CPU, and
8 to 11 minutes by the clock, against 3.5. Setting `CARGO_PROFILE_RELEASE_LTO=thin CARGO_PROFILE_RELEASE_CODEGEN_UNITS=16` gives the quick build back.
A node's peak memory fell from 17 to 12 MiB in that trial, but that binary was also linked with 2 MiB alignment, which alone saved 1 MiB.
In the last runs below, a node peaked at 15 MiB against `bec82f2`'s 14.

**Not built: skipping the idle parts of `advance`.** By the profile, the walk over a node's parts is at most 7%, and only turns that bring
them nothing could skip it. But stamps now leave early when a node is awake anyway, which needs the walk, and saves whole turns.

## What the kernel charges

`experiments/turns/floor.c` runs processes that do nothing else. In µs a turn, for five runs:

| A datagram wakes the process, which uses | Load average about 100 | Half an hour later |
|---|---|---|
| `ppoll` on the socket and the waker, as today | 55, 52, 53 | 35, 31 |
| `ppoll` on the socket alone | 61, 51, 52 | 34, 31 |
| `epoll` | 64, 49, 52 | 34, 33 |
| One blocking receive | 50, 47, 45 | 29, 27 |
| `ppoll`, and sends a reply | 106, 87, 96 | 54, 48 |
| `ppoll`, `fdatasync` and two writes of the head | 299, 261, 271 | 210, 192 |
| The same with one write, as today | 274, 261, 262 | 196, 186 |
| The same with `O_DIRECT` and `O_DSYNC` | 265, 255, 246 | 203, 199 |

A blocking receive would save 4% of a payment at most. Its timeout is rounded to 4 ms, takes a system call to set, and no waker can end it, so it
was not built. A sync sleeps three times on this file system, which has no journal: for the data, the inode's times and the flush.

## The floor

A payment from coins with parents now sends nodes 182 datagrams, of which 97 are vouches, and about 100 more for upkeep. It gets 62 replies, and takes
37.5 fsyncs, 14 signatures and at most 48 verifications. By the counts of messages, the fsyncs are those of requests: 14 writes, 7 accepts, 7 posts and about 10 prepares.

| Computed, in ms, if each datagram wakes a node | A quiet machine: 30 µs a wake, 3 a reply, 64 a sync | This one: 33 a wake, 18 a send, 158 a sync |
|---|---|---|
| Datagrams, without upkeep | 5.6 | 8.9 |
| Syncs | 2.4 | 5.9 |
| Signatures | 1.0 | 1.4 |
| **The floor** | **9.0** | **16.2** |
| With upkeep's datagrams | 12.0 | 21.3 |

The design's 8.0 ms assumed 147 datagrams and 35 fsyncs. Beside the second column we measured 31 to 33 ms, so **twice the floor**:

| Share of the samples | % |
|---|---|
| Waiting, sending and receiving, in the kernel | 28 |
| Syncs and writes, in the kernel, with the lab's own counters | 18 |
| The node's logic and libraries. No function has over 4% | 26 |
| The driver, the C library and the transport | 14 |
| Signatures and ciphers; allocation; the lab; the rest | 6; 5; 2; 2 |

The floor leaves out upkeep, and all the user code that a turn must fetch from memory. Both grow with the number of turns, about 215.

## Against `bec82f2`

Everything together, including [the protocol without votes](no-votes.md) and the cheaper upkeep. 200 nodes at 15 payments a second from genesis coins,
which is all that the old lab has. The two ran alternately for 15 s.

| | `bec82f2`, ms | Today | Change, % |
|---|---|---|---|
| No delay | 40.2, 45.3, 40.5 | 29.1, 30.6, 26.3 | −27, −33, −35 |
| 80 ms | 49.9, 51.8, 51.7 | 34.9, 36.2, 34.0 | −30, −30, −34 |

**Half was not reached at this size,** and fsyncs were 36.6 to 37.4. At 1,000 nodes the old code also pays for more key agreements; that was not run here.

## Spacing turns only on full cores

[Spacing](fewer-datagrams.md#turns-cost-more-than-messages) followed a thread's wait for a core. On a quiet 32-core VM, 200 nodes at 1,000 payments a second
and 80 ms left 14 cores idle, and yet had a p50 of 277, 289 and 305 ms, against 246 in Sparse. The slower runs took fewer turns: 56, 40 and 44 a payment,
and 30 in one with a p50 of 401 ms. The likely cause is that pauses make bursts, and bursts make the waits that set the pauses.

So the spacing now also follows how idle the thread's own cores are: all of it at 25%, and none at 45%. The long run at 3,100 payments a second leaves about 20% idle,
and should keep its spacing. The alternative was a shorter limit everywhere, which that run has no room for. A process that is throttled by a quota, on idle cores, no longer pauses.

**The gain was not measured with this change,** since the machine at hand had no idle core. It passed the runtime's tests and a run with crashes on full cores.
[Single runs afterwards](real-wallets.md#the-last-runs) were better in Peak and worse in Shops, on hosts that were not equally busy.

[Alternating runs](a-shared-disk.md) later showed no difference between the two rules, and that the waits in Shops were for the disk.

## Fewer and shorter turns, on idle cores

The earlier trials ran on a crowded machine, where waking a core is cheap. These are of Sparse itself for 10 s, with no delay and thin LTO, on a quiet 32-core VM, three times each.
`experiments/turns/quiet-gate-and-syncs.patch` has the switches.

| Change | Turns | Node CPU, ms | Change of the median |
|---|---|---|---|
| None | 253 | 42.3–45.8 | |
| [Stamps wake nobody](upkeep.md#losers) | 224–225 | 41.6–43.2 | −4% |
| Nor do fed pages | 194–196 | 39.3–41.1 | −8% |
| A turn with only requests and vouches skips all upkeep that is not due | 252–253 | 43.6–44.8 | +1% |

None was kept. The second socket takes 200 lines and a filter in the kernel, and with pages a log may be read later than the promised 6 s. The skipped upkeep had been 8% of a profile,
so we expected 5%. The likely reason for nothing is that its misses of the cache only move to the next code that touches the same pages.

**We had guessed that a turn costs the mean, 170 µs here. One that only takes a stamp costs 60.** So all of upkeep's wake-ups are about a tenth of a payment, and not the third that their number suggests.
The rest is in the turns that verify, store and sync. A new profile was as flat as the first: 39% in system calls, of which waiting is 12, sending 11, syncing 9, writing 3 and receiving 2; signatures 4;
`malloc` and `memmove` 2 each; page faults under 1. At 25 busy nodes it was as flat, with signatures at about a tenth.

## AVX-512 outside a checkout

`curve25519-dalek` builds its AVX-512 back end only under a `--cfg`, or when the whole program requires AVX-512. It has no feature for that.
Our `.cargo/config.toml` sets the `--cfg`, but `cargo install --git` does not read that file, as a trial showed, and a package has neither it nor the profile.
A build script cannot set a dependency's flags, and flags in a profile need nightly Cargo. A `[patch]` would work from git only, and means keeping a
fork of the arithmetic. So [the operators' page](../docs/operators.md) gives the variables.

| µs, the best of 300 | Sign | Verify | Key agreement |
|---|---|---|---|
| AVX2 | 16 | 40 | 39 |
| AVX-512 | 16 | 25 | 26 |

That is at most 0.7 ms of a payment.
