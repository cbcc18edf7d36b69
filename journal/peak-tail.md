# The tail at peak

**The problem.** Peak's p99 is 1.5 to 3.6 s, where 0.4.0 has 450 ms and the goal is 360. **It is not cured.** This says where the time goes, and what does not help.

## Method

[A patch](../experiments/the-settle/peak-tail.patch) of `ff6df764` prints each slow request with every member's replies, each wait inside a wallet, and the machine's load. `X` turns options on:

    X=ph python3 dbg.py target/release "peak --seed 721 --seconds 30" "--nodes 200"

Each row below is **one run,** at 80 ms on a quiet 32-core VM, without link-time optimisation. Like runs differ by a second at p99, so only a large gain would show. The printing has a cost of its own. No run had a violation.

## Where the time goes

Nodes are killed at 7.5 s, and restart at 22.5 s.

| Seconds | 0–5 | 5–10 | 10–15 | 15–20 | 20–25 | 25–30 |
|---|---|---|---|---|---|---|
| 1,000 a second: p50, ms | 294 | 313 | 376 | 344 | 452 | 1,271 |
| p99 | 430 | 820 | 1,252 | 1,203 | 1,963 | 2,480 |
| 400 a second: p99 | 362 | 734 | 545 | 348 | 394 | 365 |

There are two tails.

**After the restart the machine is full.** It reads 74 to 82% busy before, and 82 to 87% after. That is its ceiling: the wallets' opening payments, which go as fast as they can, read 85%.
At 400 a second the restart takes it from 47 to 63%, and costs no time. At 1,000 every kind of request is slow, and not only the log's. Gaps of over 40 ms between the turns of a thread of wallets rise from about 165 in 5 s to 740.
The longest wait is then for a place among the host's transactions, before the intent is drafted: its median is 730 ms, among those who waited at all. That is why the time seemed to lie in the log's stage. The slowest intent itself took 1,020 ms.

**While cells change hands,** a payment waits at any of its homes, its coin's parent, its coin and the inbox. At 400 a second, of about 12,000 payments, 310 waited over 170 ms for their intent, 175 over 30 ms for a parent's certificate,
and 278 writes, 237 settles and 126 posts took over 200 ms. About two thirds of those settles and posts met a new group. Most of the writes did not, and in samples all members answered together after 350 ms. Why was not traced.

## What was tried

| `X` | Option | p50 | p99 | `Accept`s | KB | CPU of nodes and wallets, ms |
|---|---|---|---|---|---|---|
| | None | 367 | 2,263 | 36 | 207 | 18.7 + 6.2 |
| `y` | A transaction does not yield before it takes its place | 326 | 2,654 | 36 | 204 | 17.9 + 6.3 |
| `yw` | That, and no window of bytes | 295 | 2,720 | 36 | 200 | 18.7 + 6.4 |
| | 48 threads of wallets, not 16 | 309 | 2,406 | 37 | 211 | 18.9 + 7.0 |
| `ph` | Pages from 2 KiB, and the third home is asked once one home lags behind the other | 296 | 2,534 | 34 | 227 | 18.2 + 6.5 |
| `eph` | Those, and `Ended` goes with the next intent or after 2.5 s | 324 | 2,218 | 31 | 230 | 19.0 + 6.2 |
| `eprh` | Those, and rungs of 4 coins | 307 | 3,161 | 31 | 212 | 18.9 + 6.1 |
| | None, at 400 a second | 276 | 541 | 34 | 208 | 31.8 + 9.7 |
| `h` | The early third home alone, at 400 a second | 262 | 505 | 33 | 204 | 32.1 + 8.8 |

The early third home cut slow intents from 310 to 209, and the slowest from 532 to 338 ms. But the run without it waited 34 s for its host's cores, against 1 s, so even that is not shown.

## Wrong guesses

- **The client's window.** With 16 threads it never shrank, and held back no slow request of a payment. It neither wins nor loses here, so it stays for narrow links.
- **Too few threads of wallets, or their queue.** Without either limit the wait only moves to the requests.
- **Fewer heads and pages.** A seventh fewer `Accept`s saved no CPU, and larger pages mean larger heads. A profile of the wallets is flat too: sending has 14%, building transactions 11%, and heads 8%.

## What is left

A payment costs 25 ms of CPU, where 0.4.0's cost 20, so 1,000 a second leave no room for 32 nodes that catch up at once. Neither a cheaper catch-up nor one that gives way to payments was tried.
Nor was Peak run on a larger machine, which would show whether the first tail is only the lab's.
