# Streams, and one window

**Problem.** The transport acknowledged nothing, so ten controls guessed at congestion from delay, and a lost fragment cost a whole round of asking again. Testers (models) kept finding links on which a guess was wrong:
[a repair](bugs/narrow-repair-takes-four-times-its-link.md), [a backlog](bugs/fleet-never-clears-after-long-outage.md), [jitter](bugs/jitter-counts-as-a-clog.md), [a sync](bugs/sync-fails-on-a-slow-link.md).

## Where QUIC goes

These were decided on paper.

| Option | Verdict |
|---|---|
| Beside our datagrams, on the same port, with rustls | No. It needs certificates, a second authentication, and its own place in the intake, in gateways and in the simulator. TLS also draws its own randomness |
| Inside our datagrams, with no protection of its own | Chosen. Keys, addresses, priority and gateways come free, and the simulator runs the real code. It costs about 20 bytes a packet, and a tag of zeros that is never sent, since QUIC insists on 1,200 bytes |
| For all long messages | No. A burst takes one trip, and slow start several |
| Between nodes only | No. A wallet's page must pass a queue that is shorter than itself, too |
| Quinn's BBR | No. It draws randomness from the system, so seeds would not replay |

## Repairs

Simulated seconds, from one run each of `narrow_links.rs`. No client takes part, so this is the streams' gain alone.

| Path | Receipts and spread repeats | Streams |
|---|---|---|
| Chunks: 2 Mbit/s, no limit to the queue; 250 ms; 100 ms | 28; 35; 46 | 25; 25; 25 |
| Chunks: 500 kbit/s, 100 ms | 298 | 102 |
| Ranges: 2 Mbit/s, the same three queues | 44; 43; 76 | **49; 49;** 49 |
| 75 MB at 80 ms, with 2% loss | 87 | 16 |
| The same with 10% | 405 | **449** |

On real processes behind 1 Mbit/s and 100 ms, an empty node took 115 and 113 s where it had taken 183. Over a wide link those two copies were 14.9 and 11.3 MB, so that is 1.0 and 1.26 times what the link needs.

Wrong guesses:

- With 2% loss the first version took 170 s. Cubic seemed to blame, but jitter was reordering each burst, and QUIC takes three overtakers for a loss. With loss told by time alone it fell from 129 s to 18. The step before was to ask a second ahead, not 250 ms.
- At first any repeat moved a peer's long messages to its stream. But requests are also repeated while a cell changes hands, and payments then took 12.3 round trips, where 10 are allowed. Now the stream itself must find loss or slowness.
- That was not enough. A tester (a model) found that heavy reordering passed for loss, and kept a busy payer on slow streams for good. The stream must now also find a queue, and a packet is lost only after two round trips.
- A repeated question costs the link nothing, but its source read 1.6 times the chunks. So it is not repeated while the stream is still at earlier ones.

## One window

Streams cannot see each other, and a page goes to 21 nodes. So a client also has one window of bytes. It replaced the window of large requests, the budget of resends, and the states *wary* and *clogged*.
[An earlier one](bugs/jittery-path-starves-a-wallet.md) starved wallets, since it compared answers with the quickest. This one compares them with those under a light load, so a path that is slow anyway soon counts as usual.

- One usual time for all requests failed: where only writes were slow, quick reads kept the window shut. Each lane has its own.
- Resetting the window whenever it emptied cost each burst of pages several round trips. Calls that had outrun two dead members filled it too, so those are not counted.
- Silence must widen the window too. Otherwise 128 merges that nobody answered kept a sync from storing its pages.
- Behind a short queue the survivors are prompt, and the window grew to 18 MB. It is now bounded by what arrives.
- An answer frees one send only. Freeing a call's repeats too overflowed a deep queue, in which they still stood.

On wide links an earlier build neither won nor lost. **In it a flag was inverted,** so that the window timed only the members that a quorum had outrun. The failures above, but for the first and the last, were seen with that fault too.
These ran alternately on one 32-core machine, with streams and window together. The bracketed runs waited for their host's cores, and two ran out of time before the flood. No run had a violation.

| Until final, in ms: p50 / p99 | Before | After |
|---|---|---|
| `peak`, 20 s, 200 nodes | 340 / 2,193; 311 / 1,471; (2,434 / 8,907) | 306 / 1,626; (341 / 1,373); (868 / 3,121) |
| `calm` at 3,000 a second, which fills the machine | 759 / 2,033; 755 / 2,312; (1,278 / 4,040) | 803 / 1,995; (2,226 / 5,762); (1,243 / 4,022) |
| `flood` | 11 / 22; 12 / 29 | 12 / 30; (15 / 37) |

The largest node's memory differed by 2.3 MiB at most, outside the starved run of Peak.

The final window has not been timed on an idle machine. Nor has twice the best rate: on a shared one, builds with and without it kept anything from 45 to 108%.

## What stays

A client's windows for each group and for transactions answer `Busy`, which is about a node and not a link. Nodes' own short messages pass no window.
