# The figures after the work at the limits

**`peak` and `half` still miss their goals, and on a quiet host neither is quicker than 0.7.0.** The p99 of `peak` is 489 to 559 ms against a goal of 450, and that of `half` 367 to 399 against 320.
A payment takes about 5% more messages than in 0.7.0. The testers' six scripts of overload and long inboxes now pass, and a served shop kept up with 4,500 sales a second in two short runs of three, against one for 0.7.0.
[The manual](../docs/performance.md) describes the loads. No run was dropped.

## `peak` and `half`

"0.7.0" is `7a437386`. It took turns with `07621944`, 0.7.0 first, on a 32-core VM that ran nothing else (AMD EPYC, without AVX-512).
The VM held all nodes and wallets, with fsync on its one disk, and round trips took 80 ms. Each commit ran its own lab and script:

    export CARGO_PROFILE_RELEASE_LTO=thin CARGO_PROFILE_RELEASE_CODEGEN_UNITS=16
    cargo build --release --locked -p thistle -p thistle-lab
    ulimit -n "$(ulimit -Hn)"
    for seed in 58311 58312 58313; do
      experiments/figures/measure.py target/release $seed peak half
    done

No run had a violation. Every payment of `peak` (60,236 / 59,836 / 59,762) and of `half` (12,103 / 11,947 / 11,886) became final.
Each cell has the three seeds in order. Messages, KB, fsyncs and CPU are for one payment. *Stolen* is the time that the VM waited for its host's cores.

| Load | Figure | 0.7.0 | `07621944` |
|---|---|---|---|
| Both | Stolen, s | **162.6** / 1.6 / 1.4 | 1.7 / 1.3 / 4.7 |
| `peak` | Final, ms: p50 | 364 / 323 / 320 | 317 / 318 / 320 |
| | p99 | 832 / 476 / 488 | 559 / 489 / 503 |
| | p99.9 | 1344 / 636 / 706 | 910 / 656 / 672 |
| | Slowest | 2364 / 1346 / 1212 | 1275 / 1225 / 1236 |
| | Messages | 173 / 173 / 173 | 182 / 182 / 181 |
| | KB | 180 / 176 / 175 | 179 / 180 / 179 |
| | fsyncs | 5.2 / 7.9 / 8.4 | 8.4 / 8.4 / 8.1 |
| | Node CPU, ms | 13.7 / 14.1 / 14.4 | 14.3 / 14.3 / 14.3 |
| | Wallet CPU, ms | 6.2 / 5.9 / 5.9 | 6.0 / 6.1 / 6.3 |
| | Slowest burn, s | 14.2 / 6.6 / 7.3 | 7.7 / 7.6 / 7.4 |
| | Slowest repair, s | 27.3 / 26.3 / 25.9 | 26.7 / 24.2 / 21.8 |
| | The slowest 1%, mean ms: until the thread takes the order | 7 / 4 / 9 | 23 / 4 / 8 |
| | The intent | 363 / 218 / 225 | 254 / 218 / 222 |
| | The spends | 344 / 181 / 192 | 203 / 182 / 183 |
| | The settle | 274 / 138 / 144 | 184 / 154 / 155 |
| | The cores, % busy | 66 / 64 / 64 | 65 / 65 / 66 |
| `half` | Final, ms: p50 | 282 / 283 / 281 | 283 / 281 / 284 |
| | p99 | 372 / 391 / 375 | 368 / 399 / 367 |
| | p99.9 | 487 / 662 / 519 | 506 / 587 / 535 |
| | Slowest | 551 / 788 / 602 | 562 / 712 / 585 |
| | Messages | 171 / 187 / 167 | 183 / 194 / 182 |
| | KB | 135 / 153 / 130 | 142 / 153 / 143 |
| | fsyncs | 26.4 / 26.9 / 26.7 | 27.0 / 28.2 / 27.1 |
| | Node CPU, ms | 22.1 / 23.3 / 21.8 | 22.8 / 23.6 / 23.1 |
| | Wallet CPU, ms | 6.6 / 6.7 / 6.5 | 7.1 / 7.1 / 7.1 |

The p99 of `peak` for each 5 s, in ms. The 32 nodes restart at 45 s, in the tenth.

| Seed | 0.7.0 | `07621944` |
|---|---|---|
| 58311 | 561 454 454 421 419 435 647 414 522 **1426** 795 685 | 522 433 401 487 374 341 339 348 419 **867** 438 386 |
| 58312 | 536 432 452 434 370 416 391 359 508 **506** 419 479 | 513 541 393 464 339 347 358 353 458 **559** 399 365 |
| 58313 | 495 428 422 572 353 356 507 385 370 **559** 407 388 | 564 497 418 490 352 349 362 374 399 **582** 383 379 |

- **The first pair shows no gain,** since only its run of 0.7.0 had a busy host. In the other two, the new build's p99 of `peak` is 3% higher.
- **The manual's figure fell because of the host.** It was 585 to 859 ms, but on this VM 0.7.0 itself took 476 and 488 when the host was quiet.
- No run of the new build met a busy host, so these say nothing of [the jam that was mended](a-jammed-disk.md).
- The tail lies in the first 20 s, and around the restart. From 20 to 40 s, and from 50 s on, the new build's p99 is under 450 in every run. We did not trace the early part.
- [The fixes before this work](what-the-fixes-of-0.8.0-cost.md) had added about as many messages, and had raised the p99 of `half` by 8%. That rise no longer shows.

## A served shop

0.7.0 took turns with `65a4afad`, built as above, on another such VM. The command was `TMPDIR=/dev/shm experiments/figures/measure.py target/release SEED served:4500:30`, which uses no seed.
So 4,500 sales a second were offered for **only 30 s,** with all stores in memory. No run had a violation or an `unknown` invoice. The new build's stolen time also covers the scripts below, which followed each of its runs.

| Figure | 0.7.0 | `65a4afad` |
|---|---|---|
| Stolen, s | 0.3 / 0.2 / 1.1 | 0.3 / **361.9** / 0.4 |
| Sent a second | 4406 / **3382** / **3087** | 4412 / **3469** / 4415 |
| Making the invoice, ms: p50 | 375 / 6386 / 6238 | 278 / 6752 / 284 |
| p99 | 694 / 9584 / 13500 | 528 / 8846 / 749 |
| From the bill until the event, ms: p50 | 378 / 499 / 598 | 291 / 498 / 292 |
| p99 | 559 / 1234 / 1108 | 464 / 877 / 572 |
| Both together, ms: p50 | 751 / 6900 / 6924 | 575 / 7234 / 580 |
| p99 | 1123 / 10075 / 14006 | 914 / 9411 / 1189 |
| p99.9 | 1234 / 10294 / 14201 | 1077 / 9636 / 1354 |
| Slowest | 1370 / 10603 / 14434 | 1153 / 9793 / 1522 |
| p99 of the run's first tenth | 1224 / 3494 / 2963 | 1077 / 1485 / 1354 |
| Of its last | 935 / 10261 / 14200 | 710 / 9598 / 680 |
| The shop's wallet thread, µs a sale | 145 / 146 / 186 | 125 / 173 / 132 |
| CPU, µs a sale: the shop | 625 / 577 / 709 | 611 / 764 / 636 |
| Payers | 666 / 673 / 852 | 730 / 1132 / 775 |
| Nodes | 1252 / 1225 / 1592 | 1273 / 1936 / 1316 |
| Memory, MiB: the shop | 311 / 340 / 360 | 307 / 385 / 313 |
| Payers | 101 / 108 / 106 | 110 / 122 / 117 |
| Nodes | 107 / 105 / 88 | 82 / 79 / 82 |

0.7.0 fell behind twice on a quiet host. **The new build fell behind once,** in the run with a busy host, so it has little to spare at this rate.
This build lacks [the withdrawn patch](what-held-a-shop.md#the-result). The goal of 6,000 for ten minutes, also with a standby, was not tried again, and stays **missed.**

## The testers' scripts

An independent tester (a model) wrote each of these, and they are not in the repository. They ran unchanged and side by side, each on 5 cores of its own, with stores in memory.
**They ran only on the new build,** since 0.7.0 is known to fail all six, and slowly. Their controls were not run. The first five ran on `65a4afad`, so the second of their three runs is the one with a busy host.

| Script | Passed | Took, s | What it showed |
|---|---|---|---|
| [`busy-shop-pays-late`](bugs/busy-shop-pays-late.md) | 3 of 3 | 117 / 116 / 116 | The highest p50 of 10 s was 1,264 / 1,361 / 1,074 ms for the shop's own payments, and 426 / 757 / 399 for all. It allows 3 s |
| [`two-busy-copies-make-no-invoice`](bugs/two-busy-copies-make-no-invoice.md) | 3 of 3 | 96 / 98 / 106 | None of 50 invoices failed, but **the slowest took 8.5 / 16.7 / 16.1 s,** from 20 s after the pause |
| [`waiting-wallets-starve-their-payments`](bugs/waiting-wallets-starve-their-payments.md) | 3 of 3 | 109 / 118 / 111 | 29.6 / 27.2 / 33.1 final a second at 150 offered, and 49.4 / 44.5 / 48.6 in the best 20 s. That is **0.60 to 0.68,** and it asks for a third |
| [`one-long-inbox-slows-a-repair`](bugs/one-long-inbox-slows-a-repair.md) | 3 of 3 | 49 / 56 / 46 | We kept only the verdict |
| [`retirements-stall-a-cell-with-a-long-inbox`](bugs/retirements-stall-a-cell-with-a-long-inbox.md) | 3 of 3 | 67 / 70 / 63 | The same |
| [`rush-at-a-gateway-crawls`](bugs/rush-at-a-gateway-crawls.md) | 3 of 3 | 82 / 82 / 82 | In each, **the invoice took 16 s,** and all 5,000 sales were told at the look after 80 s, with 57 MB sent. It allows 90 s |

The last failed to set up three times beside the others, since that VM lacked `nft`. Its three runs above were side by side on a third VM, on `d57b51bb`, with under 0.1 s stolen.

`busy-shop-pays-late` had failed once on a crowded machine, at 6.4 s, and that is still not traced. Here too the shop's own payments took up to three times as long as all.

## Not run

`calm`, `phones`, `shop`, `real`, held-out retail traffic, a served shop on a disk or with a standby, and the full size.
