# The cost of the log

[The wallet's log](one-log.md) was built for right answers, and has not been tuned. This sets it, at `c8215af4`, beside 0.4.0 (`62234e8e`).
**A shop hears of a payment sooner. Under load the p99 is 4 to 6 times as long, and every payment costs more.** No run had a violation, and every payment became final.

## Method

Both were built with `cargo build --release --locked -p thistle -p thistle-lab`, and ran alternately, three times each with no warm-up, on a 32-core VM that ran nothing else (AMD EPYC).
A run is these four loads, in order and each with `--rtt-ms 80`. It takes 5 minutes.

| Load | Command |
|---|---|
| Peak | `trace peak --seed 720 \| run - --nodes 200` |
| Sparse | `trace calm --seed 740 --rate 75 --seconds 20 \| run - --nodes 1000` |
| Real wallets | `trace calm --seed 761 --rate 25 --seconds 62 \| run - --nodes 300 --real-wallets` |
| Shops | `trace shops --seed 750 \| run - --nodes 200` |

The host had other tenants. The VM's processors waited for the host's for 92 / 40 / 477 s in the runs of 0.4.0, and 21 / **2,830** / 93 s in those of the log.
So the log's second run was starved, and its medians in Peak and Shops were 3.6 and 5.4 s. No run of 0.4.0 was starved as badly, so these runs cannot say whether it would have fared better.
Ratios on this page are between medians of three, which for waits is the worse of the log's other two runs.

Later commits are not measured. One of them cuts change from 64 times the payment, where `c8215af4` did from 256, so it may cut more often.
The loads with no delay, floods, payouts, repair of large stores, the shop's API at full rate, the growth of disks and the full size were not run.

## Gains

| Gain | Likely cause |
|---|---|
| A shop's event comes after 289 ms, against 382 with a prepared id and 454 without | The event [waits for no page](events-without-an-order.md), and a server that leads the log needs no round trip for an id |
| After a `send` command it comes after 380 ms, against 460 | The first of those |
| A sync's requests no longer grow by 7 with each coin | It reads the log, and does not ask after each coin. By these runs' slopes, a `send` and its `sync` are cheaper from about the 11th receipt |

## Losses

No part was timed alone, and nothing was profiled. **The causes are inferred** from the design and from the counts below.

| Loss | Likely cause |
|---|---|
| 26% more messages in Sparse, 39% in Peak and 37% in Shops | `Accept`s and their replies, which are 80 to 91 of the 106 to 114 added. A lone payment takes three heads: for its intent, its `Ended` and the leader's rest. Each goes to two or three homes, and a page goes to three cells. In 0.4.0 an intent was one `Accept` to one group |
| 1.6 times the bytes in Sparse, and 1.9 in Peak and Shops | Each of those `Accept`s has a whole head, with every entry since the last page |
| 2.2 times the fsyncs in Sparse, and 46% more node CPU. Peak's CPU rose by 13% and Shops' by 14% | An idle node syncs for each `Accept`: there are 45 more of both. A busy one batches them |
| Wallet CPU rose by 45% in Sparse, 35% in Peak and 25% in Shops | Sealing and signing each head for each home |
| **p99 rose from 461 to 2,008 ms in Peak, and from 448 to 2,568 in Shops** | Not traced: see below |
| Sparse's p99.9 rose from 325 to 434 ms, and its slowest from 348 to 524 | Change is cut into 16 and spent only when saved, so a payer with no coin ready waits for its last payment |
| Peak's slowest burn rose from 1.5 to 5.3 s, and its slowest repair from 15 to 22 s | Busier nodes, with more slots to copy |
| The lab's wallets take 1.8 to 1.9 times the memory under load | They store in memory, and now hold a log and more coins. More payments wait at once, too |
| `send` exits after 501 ms, against 416 | It logs its `Ended` and leaves a last head before it exits |
| A `send` and its `sync` make 190 or 211 requests, against 134 at the second receipt | Heads again: 75 `Accept`s against 28, and 42 `Prepare`s against 28 |

### The tail under load

Sparse's median and p99 have barely moved, so the usual path is no longer. There are three suspects:

1. **The machine is nearer its limit.** A node takes a third as many turns for a payment, with more in each, which is what queues look like. Nodes and wallets used 23 ms of CPU for a payment in Peak,
   so 1,000 a second fill 23 of the 32 cores, and Shops' burst of 2,000 would need 39 at its mean cost, against 34 for 0.4.0. The starved run fits this too.
2. **Busy payers wait for change,** which is spent only when saved. Slower saves then leave fewer coins ready.
3. **Entries wait for pages.** On simulated nodes a payer at 500 a second [does so](../docs/wallet.md#coins), and one at 100 does not. The busiest payer here averages under 70, so this needs slow heads first.

The same traces at half the rate, or with the waits split by payer, would tell the first from the others.

### A first look

One run each, of `trace peak --seed 720 --seconds 25` on the same 200 nodes, on another 32-core VM. The log is at `b8206868`, built without link-time optimisation, and patched for the last two rows.

| Build | p50, ms | p99 | `Accept`s | Node CPU, ms |
|---|---|---|---|---|
| 0.4.0 | 308 | 390 | 7 | 16.2 |
| The log | 347 | 918 | 48 | 19.5 |
| `Ended` and the leader's rest each put off for a minute | 326 | 675 | 19 | 19.3 |
| The same, with no rungs, and with the history recorded | 376 | 1,386 | | 17.0 |

So the two later heads are 30 of the 48 `Accept`s, and not the whole tail. Putting them off has a price: other copies wait for the turn, and a watch-only one for its receipts.
In the last run the five busiest payers had only 472 of the 3,697 waits of over 550 ms, about their share of the payments. The busiest one's median was highest from second 18 to 22, around the restart of the killed nodes.
That speaks for the first suspect and against the other two, but single runs vary by as much as these differ. Nothing was changed.

## Messages by kind

For one payment, in the first run of each. A dash is under 1, and the kinds that are left out are each under 3.5.

| Kind | Sparse: 0.4.0 | Log | Peak: 0.4.0 | Log | Shops: 0.4.0 | Log |
|---|---|---|---|---|---|---|
| `Accept` | 7 | **52.5** | 7.5 | **48.7** | 7.3 | **47.4** |
| `Done` | 14.1 | **59.9** | 13.5 | **52.1** | 14.7 | **56.4** |
| `Prepare` | 8.4 | 7.7 | 1.2 | – | 1 | – |
| `Slot` | 8.4 | 7.7 | 2.1 | – | 1.8 | – |
| `Write` | 14 | 14 | 14.1 | 15.2 | 14 | 14.6 |
| `Acknowledged` | 14 | 14 | 12.6 | 13.5 | 14 | 14.6 |
| `Check` | 97.9 | 97.9 | 88 | 102 | 97.1 | 110 |
| `State` | 97.9 | 97.8 | 88.8 | 103 | 97.1 | 111 |
| `Post` | 7 | 7 | 7 | 7 | 7 | 7 |
| `List` | 12 | 11.9 | 10.3 | 10.2 | 7.6 | 7.5 |
| `NoteIds` | 11.9 | 11.9 | 8.7 | 8.5 | 7.6 | 7.5 |
| `Notes` | 5.9 | 5.9 | 9.4 | 9.2 | 10.8 | 10.7 |
| `Clear` | – | – | – | 2 | – | 2.1 |
| `Tail` | 7.5 | 18 | 2.7 | 3.5 | 2.4 | 3.3 |
| `Answer` | 39.2 | 50 | 6.3 | 8.6 | 3 | 4.3 |
| `Stamp` | 55.7 | 59.4 | – | – | – | – |
| `Compare` | 3 | 3 | – | – | – | – |

Under load there are also about 14 more `Check`s, each with its reply. That would fit transactions with more inputs, from cut coins. Inputs were not counted.

| Mean requests of a command | `send`: 0.4.0 | Log | `sync`: 0.4.0 | Log |
|---|---|---|---|---|
| `Accept` | 21 | 47.2 | 7 | 28 |
| `Prepare` | 21 | 21 | 7 | 21 |
| `Check` | – | 14 | – | – |
| `Peek` | – | – | 51.6 | 21 |
| `Write` | 7 | 7 | 7 | 7 |
| `Post` | 7 | 7 | – | – |
| `List`, `Clear` and `Take` | – | – | 22 | 22 |
| `Locate` | – | – | 2.6 | 2.6 to 9.6 |

## Every run

Each cell has the three runs in order. Costs are for one payment, upkeep included.

| Peak: 60,088 payments | 0.4.0 | `c8215af4` |
|---|---|---|
| Final, ms: p50 | 327 / 315 / 326 | 346 / 3,631 / 351 |
| p99 | 456 / 461 / 604 | 2,008 / 20,199 / 1,747 |
| p99.9 | 617 / 1,244 / 713 | 2,718 / 22,646 / 2,106 |
| Slowest | 1,264 / 1,797 / 1,317 | 3,269 / 24,008 / 2,372 |
| Slowest burn, s | 2.6 / 1.2 / 1.5 | 3.8 / 11.7 / 5.3 |
| Slowest repair, s | 13.3 / 14.6 / 17.9 | 20.7 / 37.4 / 21.8 |
| Messages | 292 / 293 / 292 | 407 / 365 / 408 |
| Datagrams | 301 / 303 / 299 | 448 / 356 / 448 |
| KB | 113 / 113 / 112 | 219 / 201 / 219 |
| fsyncs | 15.7 / 18.2 / 15.1 | 14.7 / 6.3 / 15.0 |
| Node turns | 56 / 75 / 53 | 21 / 9 / 21 |
| Node CPU, ms | 15.3 / 16.0 / 14.8 | 17.6 / 15.8 / 17.3 |
| Wallet CPU, ms | 4.6 / 4.3 / 4.3 | 5.9 / 4.9 / 5.8 |
| Most payments waiting at once | 565 / 550 / 685 | 1,710 / 10,508 / 1,578 |
| The wallets' process, MiB | 852 / 848 / 847 | 1,489 / 1,999 / 1,497 |

| Sparse: 1,546 payments | 0.4.0 | `c8215af4` |
|---|---|---|
| Final, ms: p50 | 285 / 285 / 286 | 287 / 296 / 286 |
| p99 | 291 / 292 / 294 | 294 / 403 / 301 |
| p99.9 | 325 / 324 / 325 | 427 / 462 / 434 |
| Slowest | 348 / 348 / 348 | 516 / 525 / 524 |
| Messages | 410 / 409 / 409 | 524 / 515 / 516 |
| Datagrams | 402 / 400 / 400 | 538 / 520 / 525 |
| KB | 109 / 108 / 108 | 182 / 169 / 172 |
| fsyncs | 37.0 / 36.9 / 36.9 | 81.9 / 81.5 / 81.5 |
| Node turns | 343 / 342 / 343 | 441 / 438 / 433 |
| Node CPU, ms | 40.7 / 38.1 / 41.5 | 59.2 / 74.9 / 57.6 |
| Wallet CPU, ms | 4.8 / 4.4 / 5.0 | 7.0 / 9.2 / 6.8 |
| Most payments waiting at once | 40 / 40 / 40 | 40 / 41 / 40 |
| The wallets' process, MiB | 259 / 258 / 260 | 331 / 332 / 338 |

| Shops: 70,094 payments | 0.4.0 | `c8215af4` |
|---|---|---|
| Final, ms: p50 | 332 / 329 / 339 | 346 / 5,369 / 437 |
| p99 | 448 / 444 / 464 | 2,481 / 19,262 / 2,568 |
| p99.9 | 494 / 475 / 526 | 3,155 / 23,451 / 3,156 |
| Slowest | 647 / 626 / 660 | 3,536 / 23,851 / 3,600 |
| Messages | 290 / 290 / 290 | 401 / 317 / 397 |
| Datagrams | 303 / 303 / 302 | 435 / 274 / 426 |
| KB | 105 / 105 / 104 | 199 / 158 / 198 |
| fsyncs | 13.7 / 14.3 / 13.8 | 13.7 / 2.1 / 11.4 |
| Node turns | 36 / 39 / 37 | 16 / 3 / 14 |
| Node CPU, ms | 13.0 / 12.9 / 12.8 | 14.9 / 11.0 / 14.7 |
| Wallet CPU, ms | 4.0 / 4.0 / 3.9 | 5.0 / 4.0 / 5.0 |
| Most payments waiting at once | 954 / 862 / 989 | 2,793 / 16,199 / 3,171 |
| The wallets' process, MiB | 883 / 879 / 875 | 1,623 / 2,290 / 1,645 |

| Lab wallets beside the real ones: 1,572 payments | 0.4.0 | `c8215af4` |
|---|---|---|
| Final, ms: p50 | 285 / 285 / 286 | 286 / 286 / 286 |
| p99 | 288 / 287 / 294 | 290 / 290 / 289 |
| p99.9 | 316 / 316 / 317 | 479 / 481 / 480 |
| Slowest | 356 / 357 / 359 | 522 / 522 / 520 |
| Messages | 430 / 430 / 429 | 579 / 578 / 580 |
| Datagrams | 420 / 421 / 420 | 596 / 594 / 595 |
| KB | 114 / 114 / 114 | 205 / 205 / 205 |
| fsyncs | 41.2 / 41.3 / 41.3 | 95.1 / 95.2 / 94.7 |
| Node turns | 335 / 336 / 339 | 471 / 471 / 472 |
| Node CPU, ms | 43.9 / 40.0 / 49.9 | 66.1 / 66.4 / 64.3 |
| Wallet CPU, ms | 5.2 / 4.6 / 5.9 | 7.4 / 7.7 / 7.1 |
| Most payments waiting at once | 20 / 20 / 20 | 20 / 20 / 20 |
| The wallets' process, MiB | 232 / 232 / 230 | 296 / 295 / 291 |

| Real wallets, ms | Count | Median: 0.4.0 | `c8215af4` | Slowest: 0.4.0 | `c8215af4` |
|---|---|---|---|---|---|
| Prepared id | 20 | 381 / 382 / 383 | 288 / 289 / 288 | 386 / 384 / 388 | 291 / 291 / 293 |
| Minted id | 20 | 455 / 454 / 456 | 291 / 290 / 290 | 459 / 457 / 464 | 297 / 293 / 294 |
| Caller's id, known shop | 20 | 454 / 452 / 455 | 289 / 288 / 288 | 458 / 457 / 465 | 295 / 292 / 292 |
| Caller's id, new shop | 10 | 453 / 451 / 457 | 289 / 290 / 289 | 456 / 454 / 462 | 290 / 295 / 290 |
| `send --id`, until the shop sees it | 8 | 460 / 463 / 457 | 380 / 380 / 384 | 497 / 485 / 494 | 418 / 437 / 407 |
| `send --id`, until it exits | 8 | 416 / 421 / 413 | 501 / 511 / 498 | 434 / 442 / 477 | 513 / 550 / 518 |
| `sync` | 8 | 488 / 495 / 499 | 491 / 498 / 492 | 507 / 513 / 534 | 505 / 526 / 525 |
| Unlock | 16 | 129 / 117 / 136 | 122 / 122 / 119 | 158 / 159 / 235 | 165 / 151 / 151 |

| Requests of a `send` and its `sync` | 0.4.0 | `c8215af4` |
|---|---|---|
| The first receipt | 141 / 141 / 141 | 267 / 260 / 211 |
| The next seven, the same in every run | 134, 141, 148, 155, 162, 169, 176 | 190, 211, 190, 190, 190, 211, 190 |
