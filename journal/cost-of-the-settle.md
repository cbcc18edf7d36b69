# The cost of the settle

This sets [the payer's settle](settled-by-the-payer.md), at `443c6e45` and not tuned, beside 0.4.0 (`62234e8e`). Its figures include [the log's cost](cost-of-the-log.md).
**The usual payment is final sooner, on under a third of the messages for its path. Peak's p99 is 3 to 5 times as long, and many small coins and money spent again at once are slower too.**
No run that finished had a violation, or a payment that did not become final. One did not finish: see [the other loads](#the-other-loads).

## The goals

All are at round trips of 80 ms. Times are in ms, and ranges are of three runs.

| Subject | Goal | 0.4.0 | The settle | Verdict |
|---|---|---|---|---|
| An offline recipient | Final when the payer reports | 0 of 60 proofs pass | 60 of 60, with no delay | Met |
| A payout to 40,000 offline recipients | All final in 30 s, with proofs that pass | Reported in 4.4–4.6 s, and not final | 5.6–6.4 s | Met in two parts: the time by a lab wallet, and the proofs by the command with no delay |
| A shop with only a view key | Events as soon as any other | | | Not measured |
| Served, with the caller's id, until the shop's event: median | 270 | 452–453 | 249–255 | Met |
| `send --id` until it exits: median | 350 | 412–419 | 486–501 | **Missed,** and slower than 0.4.0 |
| `sync` with one receipt: median | 420 | 487–509 | 417–418 | Met, narrowly |
| Peak: p50 | 270 | 312–331 | 297–305 | **Missed** |
| Peak: p99 | 360 | 447–507 | 1,445–2,140 | **Missed,** and slower than 0.4.0 |
| Messages on a payment's path | 100 | 242; in Peak 233 | 69; in Peak 108 | Met when calm, **missed** in Peak |
| The same at `f = 4` | Under 242 | 757 | 128 | Met |
| Many small coins: median | No slower | 465–472 | 770–780 | **Missed** |
| Money spent again at once: median | No slower | 296–297 | 333–334 | **Missed** |
| Sleepy recipients: median | No slower | 243–244 | 164–165 | Met in two runs; the third was cut off |
| Unequal round trips: p50; p99 | No slower | 336–356; 413–422 | 280–300; 374–401 | Met, but **missed** for the slowest: 533–742 against 446–477 |
| A chain of change | 2 round trips a link | | | Not measured. A burst from one coin is slower: 344–351 against 286 |
| Upgraded wallets | To be reported | | | Not measured |

Nothing was profiled. The log alone, at `c8215af4`, already had Peak's tail (1,747–2,008 when not starved) and the late exit of `send` (498–511).

## Method

Both were built with `cargo build --release --locked -p thistle -p thistle-lab`, and ran alternately, three times each with no warm-up, on a 32-core VM that ran nothing else (AMD EPYC).
A run plays these loads of [one script](../experiments/the-settle/README.md), with the same seeds, in 3.6 minutes: `peak`; `real`; `f2` beside `f4`; `payout`; `coins`, `chain` and `spread` beside `sleepy` and then `change`; and `payroll`.
The VM's processors waited for the host's for **250** / 3 / 7 s in the runs of 0.4.0, and 4 / 4 / 21 s in those of the settle.

Later commits are not measured. Nor are Sparse, Shops, floods, throughput, the growth of disks or the full size.

## Messages

For one payment, in the first run of each. The others differ by under 3 in any part. The calm loads are 100 payments a second for 10 s, on 100 nodes.

| Part | Calm: 0.4.0 | Settle | `f = 4`: 0.4.0 | Settle | Peak: 0.4.0 | Settle |
|---|---|---|---|---|---|---|
| The payment's path | 242 | **69** | 757 | **128** | 233 | **108** |
| The wallets' own records | 31 | 122 | 58 | 227 | 18 | 99 |
| Watching inboxes | 24 | 24 | 42 | 42 | 19 | 21 |
| The nodes' upkeep | 35 | 34 | 62 | 68 | 23 | 39 |
| All | 332 | 250 | 919 | 465 | 293 | 267 |

Records are `Prepare`, `Peek`, `Slot`, `Accept`, and the `Accept`s' share of `Done`, which also answers `Post` and `Clear`. Watching is `List` and `NoteIds`. Upkeep is what is neither a request nor a reply.
The path is all the rest, so in Peak it includes the lookups and refusals that faults cause. **When calm, the log is now half of all messages.**

| Kind (a dash is under 1) | Calm: 0.4.0 | Settle | `f = 4`: 0.4.0 | Settle | Peak: 0.4.0 | Settle |
|---|---|---|---|---|---|---|
| `Write` | 14 | 7.2 | 26 | 13.4 | 14.1 | 8.2 |
| `AwaitSettle` | – | 6.9 | – | 12.8 | – | 7.2 |
| `Acknowledged` | 14 | 14.1 | 26 | 26.1 | 12.6 | 13.8 |
| `Settle`, both ways | – | 14.6 | – | 27.2 | – | 15.9 |
| `Hint`, both ways | – | 6 | – | 9.9 | – | 7.6 |
| `Check` | 96.9 | – | 334.5 | – | 88 | 9.8 |
| `State` | 96.9 | – | 334.5 | – | 88.7 | 11.3 |
| `Post` | 7 | 7 | 13 | 13 | 7 | 7.1 |
| `Notes` | 5.5 | 5.5 | 9.8 | 10 | 9.4 | 9.9 |
| `Clear` | – | – | – | – | – | 2.1 |
| `Zone` | – | – | – | – | 1.2 | 3.6 |
| `Prepare` | 8.6 | 8.3 | 16 | 15.5 | 1.2 | – |
| `Accept` | 7 | 52.9 | 13 | 98.1 | 7.5 | 51.9 |
| `Done` | 14 | 60.2 | 26.1 | 111.7 | 13.5 | 55.1 |

## Each trade-off alone

Each is [a patch](../experiments/the-settle/README.md), played in turn with the load `light`: 366 payments at 25 a second, on 60 nodes, with no violation.
These are **debug builds on 3 cores of a shared machine whose load was 50 to 138.** The counts are steady, but the waits show only an order, which for medians was the same in each round.

| Build | Final, ms: p50 | p99 | Messages | Of those, `Check` and `State` |
|---|---|---|---|---|
| As it is | 282 / 308 / 364 | 344 / 413 / 689 | 276 / 277 / 280 | Under 1 |
| No hints | 364 / 383 / 422 | 418 / 964 / 680 | 276 / 281 / 275 | Under 1 |
| No certificates in spends | 374 / 400 / 458 | 478 / 531 / 604 | 374 / 375 / 386 | 96 |

Each saves about a round trip. Hints add no messages, since the recipient then sends no `Settle` of its own. So both stay.

## Every run

Each cell has the three runs in order. Costs are for one payment, upkeep included.

| Peak: 60,088 payments | 0.4.0 | `443c6e45` |
|---|---|---|
| Final, ms: p50 | 331 / 312 / 318 | 304 / 297 / 305 |
| p99 | 507 / 447 / 454 | 2,140 / 1,598 / 1,445 |
| p99.9 | 620 / 590 / 609 | 2,685 / 2,313 / 1,926 |
| Slowest | 1,266 / 1,272 / 1,295 | 3,059 / 2,786 / 2,380 |
| Slowest burn, s | 1.5 / 1.2 / 1.3 | 4.7 / 4.2 / 4.5 |
| Slowest repair, s | 14.9 / 14.7 / 17.8 | 15.9 / 14.2 / 14.3 |
| Messages | 293 / 293 / 293 | 267 / 266 / 263 |
| KB | 113 / 113 / 113 | 244 / 245 / 243 |
| Node CPU, ms | 14.8 / 16.0 / 15.7 | 17.7 / 17.8 / 17.7 |
| Wallet CPU, ms | 4.3 / 4.3 / 4.4 | 6.1 / 6.3 / 6.1 |

| Calm: 1,020 payments | `f = 2`: 0.4.0 | `443c6e45` | `f = 4`: 0.4.0 | `443c6e45` |
|---|---|---|---|---|
| Final, ms: p50 | 291 / 286 / 286 | 252 / 252 / 252 | 292 / 287 / 287 | 258 / 258 / 258 |
| p99 | 334 / 292 / 293 | 316 / 327 / 324 | 339 / 293 / 294 | 331 / 338 / 324 |
| Slowest | 362 / 356 / 356 | 482 / 492 / 487 | 363 / 361 / 362 | 489 / 494 / 489 |
| Messages | 332 / 331 / 332 | 250 / 249 / 250 | 919 / 920 / 922 | 465 / 464 / 465 |
| KB | 112 / 111 / 114 | 159 / 158 / 162 | 265 / 262 / 295 | 371 / 365 / 371 |
| Node CPU, ms | 27.7 / 23.0 / 24.1 | 34.5 / 35.2 / 34.8 | 53.9 / 46.2 / 48.8 | 59.7 / 61.0 / 60.0 |
| Wallet CPU, ms | 5.1 / 4.0 / 4.3 | 7.5 / 7.7 / 7.5 | 6.5 / 5.1 / 5.3 | 11.0 / 11.2 / 11.0 |

The real wallets played beside a trace of only 25 s, so each median is of a few payments. The commands' times are less the unlock.

| Real wallets, ms | Median: 0.4.0 | `443c6e45` | Slowest: 0.4.0 | `443c6e45` |
|---|---|---|---|---|
| Prepared id | 381 / 380 / 379 | 249 / 250 / 250 | 391 / 384 / 382 | 253 / 252 / 251 |
| Minted id | 452 / 455 / 451 | 249 / 250 / 249 | 463 / 457 / 453 | 252 / 253 / 251 |
| Caller's id, known shop | 453 / 453 / 453 | 249 / 249 / 249 | 459 / 456 / 454 | 250 / 252 / 251 |
| Caller's id, new shop | 453 / 452 / 452 | 253 / 255 / 253 | 455 / 455 / 455 | 256 / 258 / 253 |
| `send --id`, until the shop sees it | 458 / 466 / 459 | 339 / 318 / 351 | 512 / 495 / 497 | 349 / 331 / 364 |
| `send --id`, until it exits | 412 / 416 / 419 | 498 / 486 / 501 | 429 / 422 / 478 | 503 / 516 / 525 |
| `sync` | 509 / 490 / 487 | 417 / 418 / 417 | 514 / 512 / 498 | 487 / 487 / 487 |
| Unlock | 126 / 128 / 125 | 123 / 144 / 123 | 182 / 150 / 142 | 147 / 170 / 155 |
| The 580 payments of lab wallets beside them | 285 / 285 / 285 | 247 / 247 / 246 | 355 / 356 / 357 | 484 / 485 / 482 |

The product has no option for delay, so the payout was run in two ways. In the lab one wallet makes 80 payments of 500 recipients, on 100 nodes at 80 ms, and the recipients wake 12 s later.
The command, which also books its rows, ran on a devnet of 12 nodes with no delay, and its recipients never came online.

| Paying 40,000 | 0.4.0 | `443c6e45` |
|---|---|---|
| The lab: until the payer has reported all, s | 4.4 / 4.6 / 4.5 | 5.6 / 5.6 / 6.4 |
| Until all recipients know, less their 12 s | 6.2 / 6.7 / 6.8 | 5.7 / 5.7 / 5.7 |
| The command: until it exits with all paid, s | 3.7 / 3.6 / 3.5 | 4.0 / 3.7 / 3.6 |
| Proofs that pass, of 20 evenly spaced rows | 0 / 0 / 0 | 20 / 20 / 20 |

### The other loads

Each has 60 nodes.

| Final, ms | Median: 0.4.0 | `443c6e45` | Slowest: 0.4.0 | `443c6e45` |
|---|---|---|---|---|
| `coins`: 20 payments that each need 30 receipts | 466 / 472 / 465 | 770 / 773 / 780 | 474 / 477 / 473 | 778 / 778 / 790 |
| `chain`: 200 links, each spent as soon as it is final | 296 / 297 / 296 | 333 / 333 / 334 | 302 / 360 / 301 | 349 / 346 / 348 |
| `change`: 10 wallets of one coin pay 10 times, 50 ms apart | 286 / 286 / 286 | 344 / 344 / 351 | 318 / 319 / 317 | 449 / 448 / 534 |
| `sleepy`: 200 recipients, less their second offline | 243 / 244 / 243 | 164 / 165 / cut off | 246 / 298 / 247 | 181 / 179 / cut off |
| `spread`: 419 payments, round trips of 20 to 140 ms | 354 / 336 / 356 | 300 / 280 / 289 | 449 / 446 / 477 | 742 / 637 / 533 |

**The third `sleepy` run of the settle gave no report within the 15 s that it was allowed,** start and checks included. Nothing of it was kept, so it is not known whether the lab or a payment was slow.
Eight more, of a debug build on 3 cores of the shared machine, each took 16 to 20 s, with every payment final and no violation. Their medians were 184 to 423 ms.
