# The figures of 0.7.0

Every run behind [the manual's page](../docs/performance.md), which has the method. No run was dropped. Each of the four series had its own VM. The shop's runs of ten minutes are [apart](a-long-rush.md).

## The release's series: `4c378c96` against 0.6.0

"0.6.0" is `42397439`, unchanged, under the newer `measure.py`. The two took turns, and each cell has seeds 7501, 7502 and 7503 in order. Every payment became final, and no run had a violation.
The VM waited for its host's cores for 3 / 17 / 21 s in the runs of 0.6.0, and 3 / 5 / 49 s in the others. The last sync of wallets and the reading back of spends were each cut off after 5 s.

That build lacks `phones`, so **its `calm` ran alone, and the other's beside `phones`.** The series below have its `phones`. Its `real` was not run again.

| Load | Figure | 0.6.0 | `4c378c96` |
|---|---|---|---|
| `peak` | Final, ms: p50 | 402 / 432 / 419 | 327 / 330 / 348 |
| | p99 | 2570 / 2570 / 2655 | 585 / 595 / 859 |
| | p99.9 | 3361 / 3047 / 3319 | 733 / 797 / 1092 |
| | Slowest | 6713 / 3884 / 5070 | 1836 / 1248 / 1268 |
| | Messages | 254 / 252 / 254 | 174 / 173 / 172 |
| | KB | 226 / 225 / 226 | 177 / 177 / 178 |
| | fsyncs | 9.2 / 8.8 / 8.8 | 7.6 / 7.3 / 6.0 |
| | Node CPU, ms | 18.2 / 17.7 / 17.7 | 15.1 / 15.0 / 14.6 |
| | Wallet CPU, ms | 5.5 / 5.4 / 5.6 | **6.4 / 6.4 / 6.7** |
| | Slowest burn, s | 6.4 / 9.3 / 6.4 | **10.1 / 9.9 / 10.7** |
| | Slowest repair, s | 22.0 / 25.7 / 23.5 | **27.6 / 27.6 / 29.0** |
| `half` | Final, ms: p50 | 301 / 300 / 298 | 288 / 288 / 294 |
| | p99 | 1233 / 1143 / 1146 | 387 / 407 / 412 |
| | p99.9 | 2409 / 2395 / 2494 | 570 / 898 / 619 |
| | Slowest | 3052 / 2474 / 2911 | 788 / 1411 / 950 |
| | Messages | 282 / 275 / 261 | 180 / 178 / 177 |
| | KB | 220 / 221 / 210 | 144 / 144 / 143 |
| | fsyncs | 28.1 / 26.8 / 26.7 | 25.6 / 25.0 / 23.1 |
| | Node CPU, ms | 31.1 / 29.9 / 29.5 | 23.9 / 23.7 / 24.1 |
| | Wallet CPU, ms | 9.0 / 8.8 / 8.8 | 7.3 / 7.4 / 7.9 |
| `shop` | Final, ms: p50 | 1454 / 1166 / 2462 | 312 / 314 / 334 |
| | p99 | 4403 / 3207 / 5320 | 375 / 380 / 400 |
| | p99.9 | 4773 / 3584 / 5619 | 458 / 452 / 477 |
| | Slowest | 4986 / 3729 / 5805 | 534 / 539 / 501 |
| | Messages | 159 / 159 / 159 | 99 / 99 / 99 |
| | KB | 145 / 148 / 147 | 70 / 70 / 72 |
| | fsyncs | 3.0 / 3.1 / 2.9 | 2.1 / 2.0 / 1.6 |
| | Node CPU, ms | 7.7 / 7.9 / 8.3 | 5.7 / 5.7 / 5.6 |
| | Wallet CPU, ms | 2.8 / 2.8 / 2.9 | **3.0 / 3.1 / 3.2** |
| `calm` | Final, ms: p50 | 249 / 249 / 250 | 250 / 251 / 252 |
| | p99 | 254 / 256 / 334 | **339 / 318 / 378** |
| | Slowest | 482 / 434 / 497 | 484 / 438 / 507 |
| | Messages | 297 / 294 / 302 | 205 / 203 / 204 |
| | KB | 128 / 131 / 132 | 90 / 91 / 90 |
| | fsyncs | 58.6 / 58.9 / 59.2 | 41.1 / 41.6 / 41.9 |
| | Node CPU, ms | 46.7 / 44.4 / 49.7 | 33.2 / 35.3 / 36.2 |
| | Wallet CPU, ms | 8.2 / 7.6 / 8.5 | 6.7 / 7.3 / 7.4 |
| `phones` | Final, ms: p50 | | 335 / 336 / 338 |
| | p99 | | 353 / 352 / 353 |
| | Slowest | | 364 / 355 / 360 |
| | Messages | | 521 / 521 / 518 |
| | KB | | 272 / 262 / 264 |
| | fsyncs | | 116.8 / 117.0 / 116.6 |
| | Node CPU, ms | | 90.1 / 94.5 / 95.5 |
| | Wallet CPU, ms | | 22.6 / 23.8 / 24.3 |

**The bold figures are worse than 0.6.0's,** and none was traced. Beside `phones`, 0.6.0's `calm` had a p99 of 351 to 380 in the series below. A proven liar is now [banned](bans.md), so `peak` and `half` have fewer active liars late in a run.

Peak's p99 is above that of `b0e47052` below, which had another VM. It is highest from 45 to 50 s, when the 32 nodes restart: 684 / 787 / 1115 ms. The p99 of any other 5 s was at most 579.

| `real`, ms | 0.6.0, [from that release](figures-of-0.6.0.md) | `b0e47052`, seed 7423 | `4c378c96` |
|---|---|---|---|
| To a known shop | 253–255 | 251 | 255 / 251 / 252 |
| To a new shop | 257–260 | 254 | 253 / 255 / 254 |
| To a view key | 254–256 | 252 | 256 / 251 / 253 |
| A minted id; a prepared one | 254–256 | 250–252 | 254 / 252 / 253; 258 / 252 / 252 |
| Between old seeds | 334–336 | 331 | 334 / 333 / 333 |
| `send` | 337–400 | 269 | 250 / 264 / 258 |
| `send`, until it exits | 443–459 | 343 | 334 / 364 / 345 |
| `sync` | 538–576 | 335 | 334 / 340 / 347 |
| The unlock, which those leave out | | About 120 | 135 / 124 / 131 |

## `b0e47052` against 0.6.0

"0.6.0" is `44188cfa`, which the first series describes. The host had no AVX-512, and the VM waited for it for 2 to 11 s a run. `half` and `shop` were not run again.
The right-hand columns are a series of their own, which checked [the commit's new pacing](a-full-disk.md). It also has all other changes between those two builds.

| `peak` | 0.6.0; seeds 7421 / 7422 / 7423 | `b0e47052`; the same | `6bf4529a`; seeds 7411 / 7412 / 7413 | `834db0f1`; the same |
|---|---|---|---|---|
| Final, ms: p50 | 406 / 402 / 385 | 328 / 328 / 327 | 427 / 402 / 386 | 319 / 333 / 323 |
| p99 | 2680 / 2724 / 2348 | 533 / 547 / 534 | 685 / 646 / 621 | 589 / **695** / 569 |
| p99.9 | 3278 / 3654 / 2885 | 708 / 668 / 670 | 954 / 906 / 923 | 801 / 835 / 714 |
| Slowest | 9276 / 6564 / 4009 | 1113 / 1251 / 1279 | 1623 / 1975 / 1778 | 1579 / 1297 / 1300 |
| Messages | 257 / 253 / 250 | 173 / 173 / 172 | 160 / 160 / 159 | 175 / 173 / 172 |
| KB | 229 / 225 / 225 | 175 / 175 / 177 | 161 / 160 / 159 | 176 / 177 / 176 |
| fsyncs | 8.9 / 9.1 / 9.1 | 7.5 / 7.3 / 7.4 | 6.6 / 6.9 / 7.6 | 8.5 / 7.0 / 7.8 |
| Node CPU, ms | 18.0 / 17.7 / 17.3 | 14.7 / 14.5 / 14.4 | 14.9 / 14.8 / 14.7 | 15.0 / 14.8 / 14.6 |
| Wallet CPU, ms | 5.5 / 5.5 / 5.6 | 6.3 / 6.3 / 6.2 | 5.1 / 5.2 / 5.0 | 6.1 / 6.5 / 6.2 |
| Slowest burn, s | 9.8 / 7.0 / 6.2 | 8.5 / 8.8 / 9.0 | 14.9 / 15.3 / 14.0 | 8.1 / 8.6 / 9.8 |
| Slowest repair, s | 14.3 / 21.6 / 25.9 | 14.5 / 27.7 / 27.5 | 33.8 / 32.6 / 34.2 | 27.0 / 14.4 / 29.3 |
| A node's time in commits, % | | 17 / 17 / 17 | 77 / 71 / 76 | 18 / 17 / 17 |

From `6bf4529a` to `834db0f1` the median fell by 60 to 110 ms, but the p99's ranges overlap. **Messages rose by 8%, bytes by 10%, and the wallets' CPU by over a fifth.**

| Once, with seed 7422 | p50; p99; slowest, ms | Messages | KB | fsyncs | Node; wallet CPU, ms |
|---|---|---|---|---|---|
| `calm`, 0.6.0 | 252; 353; 456 | 293 | 130 | 59.0 | 48.3; 8.2 |
| `calm`, `b0e47052` | 250; 325; 422 | 201 | 87 | 41.5 | 32.2; 6.4 |
| `phones`, 0.6.0 | 338; 394; 442 | 968 | 570 | 176.6 | 142.5; 28.4 |
| `phones`, `b0e47052` | 335; 347; 353 | 518 | 257 | 116.6 | 85.8; 21.2 |

`real` ran once, as above, and so did `served:6000:20`. That paid 3,882 a second, at 160 µs of the wallet's thread. The p50 and p99 were 570 and 1,196 ms from the bill, and 5,491 and 11,140 with the invoice.
That p99 rose in every tenth, from 2.6 s to 11.3, and no invoice was `unknown`.

**The shop's long run failed.** It was `thistle-lab shop --rate 3000 --seconds 600 --payers 6 --nodes 40 --rtt-ms 80`, since ten minutes' sales at 6,000 would take over 15 minutes.
We stopped it after 720 s, so it gave no report and checked no final balance. It had printed 38,725 lines of errors, and we kept only the start of the first.
That was a payer's 504, `outcome_unknown`: "it is paid, and waiting for its recipient's inbox". The disk had 43 GB left, and the cores were about a third busy on average. It was [traced later](a-long-rush.md).

## The first series: `e17d0876` against 0.6.0

The rest of this page is of that series. Each cell has seeds 7301, 7302 and 7303 in order.

- "0.6.0" is `42397439` with two changes to the lab alone: the load [`phones`](an-honest-lab.md), and a phone's clock that goes on while it is closed. Both sides' phones have that clock.
- A proven liar is now [banned](bans.md), so late in a run `peak` has fewer active liars than on 0.6.0. That part of the gain was not timed alone.
- `calm` and `phones` ran side by side. The last sync of wallets and the reading back of spends were each cut off after 5 s, so not every balance was checked.
- The VM's processors waited for the host's for 279 / 35 / 11 s in the runs of 0.6.0, and 120 / 131 / 207 s in the others.
- Each run had 265 s, and `real` came last. **It finished only once,** for 0.7.0 with seed 7301. The API took 253 to 255 ms, and 334 between old seeds. `send` took 350, and 425 until it exited. `sync` took 341.

| Load | Figure | 0.6.0 | `e17d0876` |
|---|---|---|---|
| `peak` | Final, ms: p50 | 515 / 453 / 406 | 453 / 457 / 477 |
| | p99 | 2681 / 2476 / 2342 | 750 / 747 / 829 |
| | p99.9 | 3913 / 3712 / 2840 | 1128 / 1859 / 1270 |
| | Slowest | 13393 / 10092 / 3892 | 2281 / 3606 / 2972 |
| | Messages | 253 / 257 / 253 | 160 / 160 / 160 |
| | KB | 226 / 231 / 227 | 159 / 160 / 162 |
| | fsyncs | 8.3 / 7.9 / 8.8 | 6.0 / 5.3 / 5.1 |
| | Node CPU, ms | 17.6 / 17.0 / 17.5 | 14.0 / 14.2 / 13.8 |
| | Wallet CPU, ms | 5.0 / 5.6 / 5.6 | 5.1 / 5.2 / 5.2 |
| | Slowest burn, s | 8.5 / 10.1 / 8.1 | 14.8 / 15.6 / 16.5 |
| | Slowest repair, s | 23.2 / 28.4 / 26.5 | 30.3 / 33.7 / 36.4 |
| `half` | Final, ms: p50 | 361 / 323 / 336 | 294 / 307 / 282 |
| | p99 | 1453 / 1384 / 1347 | 443 / 432 / 399 |
| | p99.9 | 2482 / 2542 / 2545 | 721 / 574 / 551 |
| | Slowest | 2682 / 2721 / 2965 | 1681 / 731 / 1162 |
| | Messages | 301 / 284 / 323 | 181 / 175 / 170 |
| | KB | 231 / 227 / 238 | 144 / 139 / 133 |
| | fsyncs | 21.5 / 24.3 / 24.3 | 26.1 / 25.0 / 28.3 |
| | Node CPU, ms | 29.7 / 31.3 / 31.4 | 26.3 / 25.7 / 23.9 |
| | Wallet CPU, ms | 9.5 / 8.9 / 8.8 | 7.0 / 7.3 / 6.6 |
| `shop` | Final, ms: p50 | 819 / 1548 / 1602 | 378 / 401 / 338 |
| | p99 | 3170 / 4192 / 3997 | 659 / 641 / 534 |
| | p99.9 | 3533 / 4400 / 4328 | 705 / 672 / 579 |
| | Slowest | 3602 / 4607 / 4514 | 724 / 700 / 612 |
| | Messages | 158 / 159 / 159 | 102 / 102 / 102 |
| | KB | 143 / 145 / 147 | 74 / 74 / 73 |
| | fsyncs | 3.0 / 3.0 / 3.1 | 2.8 / 2.8 / 2.9 |
| | Node CPU, ms | 7.2 / 7.6 / 7.7 | 6.1 / 6.1 / 6.1 |
| | Wallet CPU, ms | 2.6 / 2.7 / 2.7 | 2.8 / 2.8 / 2.8 |
| `calm` | Final, ms: p50 | 254 / 255 / 253 | 250 / 253 / 251 |
| | p99 | 360 / 351 / 380 | 336 / 341 / 343 |
| | p99.9 | 405 / 465 / 487 | 382 / 464 / 445 |
| | Slowest | 405 / 465 / 487 | 382 / 464 / 445 |
| | Messages | 293 / 302 / 292 | 199 / 211 / 201 |
| | KB | 130 / 131 / 131 | 85 / 86 / 88 |
| | fsyncs | 58.9 / 59.4 / 58.3 | 41.7 / 42.0 / 41.5 |
| | Node CPU, ms | 49.8 / 51.2 / 49.0 | 31.2 / 37.4 / 32.3 |
| | Wallet CPU, ms | 8.8 / 9.1 / 8.7 | 6.4 / 7.7 / 6.6 |
| `phones` | Final, ms: p50 | 341 / 342 / 339 | 335 / 339 / 335 |
| | p99 | 425 / 362 / 354 | 345 / 358 / 346 |
| | p99.9 | 445 / 369 / 373 | 360 / 366 / 347 |
| | Slowest | 445 / 369 / 373 | 360 / 366 / 347 |
| | Messages | 946 / 966 / 960 | 514 / 520 / 514 |
| | KB | 560 / 567 / 569 | 256 / 256 / 256 |
| | fsyncs | 175.5 / 177.3 / 177.8 | 117.3 / 116.7 / 117.0 |
| | Node CPU, ms | 145.3 / 148.1 / 144.6 | 85.0 / 96.7 / 87.3 |
| | Wallet CPU, ms | 31.0 / 30.7 / 30.0 | 21.6 / 24.9 / 21.8 |

**Three things got worse:** peak's slowest burn, its slowest repair, and the fsyncs of `half`. None was traced. Peak's median did not improve.
In `half`, 0.6.0's p99 is far above the 534 ms from which the goal was set. That was not traced either.

### Peak's p99 for each 5 s

| Build | Seed | ms |
|---|---|---|
| 0.6.0 | 7301 | 1955, 3201, 3778, 1883, 2418, 2436, 2450, 2393, 2447, 2791, 2498, 1294 |
| | 7302 | 1755, 2504, 3712, 2227, 2386, 2326, 2375, 2401, 2408, 2765, 2666, 1297 |
| | 7303 | 1827, 2053, 2404, 1420, 2304, 2366, 2340, 2348, 2388, 2639, 2606, 1072 |
| `e17d0876` | 7301 | 790, 824, 681, 520, 977, 831, 662, 464, 467, 715, 712, 746 |
| | 7302 | 818, 617, 620, 618, 732, 1276, 655, 578, 892, 1204, 737, 743 |
| | 7303 | 1151, 804, 694, 563, 542, 542, 517, 673, 519, 1052, 833, 842 |

### Where the time went

From the [report's `time`](../docs/lab.md#the-report-of-run), for `e17d0876`.

| | | `peak` | `shop` |
|---|---|---|---|
| The mean of the slowest 1%, ms | Until the payer's thread takes the order | 9 / 2 / 4 | 1 / 1 / 0 |
| | Intent | 386 / 474 / 438 | 105 / 106 / 102 |
| | Spend | 284 / 418 / 308 | 105 / 104 / 103 |
| | Settle | 223 / 227 / 261 | 470 / 444 / 350 |
| A node's time, % | On a core | 6 / 6 / 6 | 11 / 12 / 11 |
| | Awaiting a core | 15 / 13 / 15 | 12 / 12 / 11 |
| | Committing, which overlaps those | 77 / 78 / 77 | 35 / 35 / 30 |
| The machine's cores, % | Busy | 64 / 64 / 65 | 60 / 61 / 62 |
| | Awaiting the disk | 31 / 31 / 31 | 15 / 15 / 13 |
| | Idle | 5 / 5 / 5 | 24 / 25 / 25 |
| | Stolen by the host, of the busy | 6 / 3 / 8 | 0 / 1 / 0 |

The roofline is three round trips, or 240 ms. In `peak` all three steps are slow, and 200 nodes queue for [one disk](a-shared-disk.md). So the commit is the next bottleneck there, and [most of it is the folder's sync](the-folders-sync.md), in a model.

One shop took only about 1,200 payments a second at [the full size](where-the-time-goes.md). Here it took 2,500 a second for 8 s with no wait over 0.73 s, where 0.6.0 fell seconds behind.
So this release did not make a shop slower on 100 nodes. Its slowest payments wait in the last step, for the shop. A longer rush, and a shop among thousands of nodes, were not compared.
