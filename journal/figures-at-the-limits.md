# The figures after the work at the limits

**`peak` and `half` still miss their goals, and on a quiet host neither is quicker than 0.7.0.** The p99 of `peak` is 489 to 559 ms against a goal of 450, and that of `half` 367 to 399 against 320.
A payment takes about 5% more messages than in 0.7.0. [The manual](../docs/performance.md) describes the loads. No run was dropped.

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

`calm`, `phones`, `shop`, `real`, held-out retail traffic and the full size were **not run.**
