# What the fixes of 0.8.0 cost

**The usual wait barely moved. A payment takes 5 to 7% more messages, 4 to 10% more node CPU and 8 to 12% more wallet CPU, and the p99 at 400 a second rose by 8%.**
Between phones it also takes 11% more fsyncs. A served shop's CPU for a sale did not move, but its first seconds were slower.

## Method

"0.7.0" is `7a437386`, and "fixed" is `367e9a84`, 76 commits later. They took turns, 0.7.0 first, on a 32-core VM that ran nothing else (AMD EPYC, without AVX-512).
It held all nodes and wallets, and round trips took 80 ms. Each commit ran its own lab and script:

    export CARGO_PROFILE_RELEASE_LTO=thin CARGO_PROFILE_RELEASE_CODEGEN_UNITS=16
    cargo build --release --locked -p thistle -p thistle-lab
    ulimit -n "$(ulimit -Hn)"
    for seed in 8641 8642 8643; do
      experiments/figures/measure.py target/release $seed half phones served:1500:15
    done

[The manual](../docs/performance.md) describes the loads. The served shop takes no seed. In each run it said that the limit on open files left 2,662 connections for each payer.

No run was dropped, and none had a violation. Every payment of `half` (11,954 / 11,986 / 11,970) and of `phones` (467 / 426 / 460) became final, and no invoice was `unknown`.
The VM waited for its host's cores for 1.0 / 3.5 / 0.9 s in the runs of 0.7.0, and **17.1 / 5.4 / 1.5 s** in the others, which may count against the fixed build.

## Every run

Each cell has the three runs in order. The change is between the medians. It is **bold** where the fixed build's median is worse than all three runs of 0.7.0, and *italic* where it is better than all three.
Messages, KB, fsyncs and CPU are for one payment.

| Load | Figure | 0.7.0 | Fixed | Change |
|---|---|---|---|---|
| `half` | Final, ms: p50 | 278 / 290 / 284 | 295 / 294 / 285 | **+4%** |
| | p99 | 385 / 385 / 369 | 393 / 416 / 424 | **+8%** |
| | p99.9 | 595 / 554 / 512 | 588 / 539 / 774 | +6% |
| | Slowest | 1481 / 1286 / 751 | 1167 / 584 / 1146 | −11% |
| | Messages | 171 / 175 / 167 | 182 / 185 / 183 | **+7%** |
| | KB | 135 / 143 / 131 | 143 / 149 / 144 | **+7%** |
| | fsyncs | 27.6 / 24.3 / 25.8 | 24.2 / 24.1 / 26.9 | *−6%* |
| | Node CPU, ms | 23.4 / 22.7 / 22.4 | 23.2 / 23.5 / 23.6 | **+4%** |
| | Wallet CPU, ms | 6.6 / 7.2 / 6.9 | 7.7 / 7.7 / 7.2 | **+12%** |
| `phones` | Final, ms: p50 | 334 / 336 / 334 | 335 / 335 / 336 | 0% |
| | p99 | 345 / 347 / 344 | 355 / 350 / 347 | **+1%** |
| | p99.9, which is the slowest | 348 / 367 / 347 | 364 / 364 / 353 | +5% |
| | Messages | 523 / 531 / 525 | 551 / 561 / 553 | **+5%** |
| | KB | 278 / 277 / 277 | 272 / 272 / 271 | *−2%* |
| | fsyncs | 117.0 / 116.6 / 116.9 | 130.3 / 130.0 / 130.2 | **+11%** |
| | Node CPU, ms | 87.3 / 94.5 / 89.8 | 96.9 / 101.6 / 98.4 | **+10%** |
| | Wallet CPU, ms | 21.4 / 23.1 / 21.9 | 23.4 / 24.2 / 23.7 | **+8%** |
| `served:1500:15` | Sent a second | 1446 / 1441 / 1451 | 1450 / 1449 / 1442 | 0% |
| | Making the invoice, ms: p50 | 303 / 300 / 297 | 298 / 304 / 302 | +1% |
| | p99 | 536 / 509 / 526 | 552 / 538 / 725 | **+5%** |
| | p99.9 | 656 / 586 / 644 | 685 / 658 / 859 | **+6%** |
| | Slowest | 687 / 604 / 664 | 705 / 677 / 888 | **+6%** |
| | From the bill until the event, ms: p50 | 294 / 293 / 290 | 289 / 295 / 292 | 0% |
| | p99 | 426 / 417 / 456 | 429 / 425 / 459 | +1% |
| | p99.9 | 633 / 689 / 645 | 648 / 639 / 645 | 0% |
| | Slowest | 638 / 708 / 702 | 717 / 664 / 708 | +1% |
| | Both together, ms: p50 | 599 / 595 / 589 | 589 / 600 / 595 | 0% |
| | p99 | 884 / 845 / 887 | 973 / 911 / 1045 | **+10%** |
| | p99.9 | 964 / 969 / 979 | 1086 / 1035 / 1223 | **+12%** |
| | Slowest | 984 / 1045 / 1011 | 1106 / 1059 / 1264 | **+9%** |
| | p99 of the run's first tenth | 964 / 969 / 979 | 1086 / 1035 / 1223 | **+12%** |
| | The highest p99 of a later tenth | 713 / 701 / 705 | 713 / 708 / 724 | +1% |
| | The shop's wallet thread, µs | 196 / 192 / 182 | 186 / 197 / 194 | +1% |
| | CPU, µs: the shop | 756 / 744 / 708 | 727 / 773 / 750 | +1% |
| | Payers | 953 / 952 / 905 | 916 / 969 / 925 | −3% |
| | Nodes | 2302 / 2327 / 2205 | 2244 / 2329 / 2216 | −3% |
| | Memory, MiB: the shop | 127 / 125 / 126 | 128 / 130 / 135 | **+3%** |
| | Payers | 76 / 75 / 76 | 76 / 76 / 76 | 0% |
| | Nodes | 54 / 54 / 53 | 59 / 55 / 56 | **+4%** |

## What it shows

- **Clearest,** since every fixed run is worse than every run of 0.7.0: messages in both loads, the p99 of `half`, the fsyncs and CPU of `phones`, and the shop's memory, its nodes' memory and its first tenth.
  The runs of `half` overlap in p50 and node CPU, and three runs make a narrow range, so those two may be noise.
- The shop's longer tail lies in its first tenth, and in making the invoice. The wait from the bill until the event did not move.
- No median is over 12% worse. Only the third pair has figures over 20% worse, all in tails: the p99.9 of `half` by 51% and its slowest by 53%, the invoice's tail by 33 to 38%, and the whole sale's p99.9, slowest and first tenth by 25%. The host was quiet in that pair.
- No difference was traced to a commit. [Keeping the third home current](the-third-home.md) adds 7 requests to a `send`, and so may explain some of the messages and fsyncs.

`peak`, `calm`, `shop`, `real` and a shop's rush of over 15 s were **not run.**
