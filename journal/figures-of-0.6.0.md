# The figures of 0.6.0

Every run behind that release's figures. [The method](#method) is at the end. Each cell has the runs in order, and none was dropped.
`087bc20b` lacks the last fixes of stores, payouts, gateways and the page, and the expiry of an intent's flag. None of those was timed alone.

The VM's processors waited for the host's for 20 / 5 / 206 s in the runs of 0.5.0, and 26 / **897** / 12 s in the others. In the run with 897, `peak` broke the rule `progress` once, and its slowest payment took 21 s. That was not traced.

| Load | Figure | `77ded164` | `087bc20b` |
|---|---|---|---|
| `peak` | Final, ms: p50 | 318 / 311 / 734 | 557 / 1584 / 461 |
| | p99 | 2356 / 2830 / 6281 | 3699 / 18109 / 2977 |
| | Slowest | 3535 / 4442 / 9138 | 5294 / 21028 / 4989 |
| | Slowest burn, s | 3.9 / 4.8 / 7.3 | 8.1 / 19.7 / 7.9 |
| | Slowest repair, s | 14.7 / 13.0 / 31.4 | 15.9 / 33.2 / 30.8 |
| | Messages | 218 / 219 / 220 | 253 / 253 / 252 |
| | On the path | 88 / 89 / 86 | 91 / 91 / 92 |
| | KB | 208 / 210 / 208 | 224 / 223 / 223 |
| | Node CPU, ms | 19.1 / 18.6 / 18.9 | 19.4 / 19.1 / 18.8 |
| | Wallet CPU, ms | 5.1 / 5.3 / 5.1 | 5.1 / 5.2 / 5.1 |
| `f2` | p50 | 252 / 251 / 251 | 303 / 512 / 272 |
| | p99 | 315 / 313 / 325 | 435 / 682 / 373 |
| | Messages | 200 / 201 / 200 | 233 / 265 / 228 |
| | On the path | 70 / 70 / 70 | 75 / 92 / 71 |
| | KB | 123 / 125 / 124 | 133 / 160 / 129 |
| | Node CPU, ms | 31.0 / 30.8 / 30.5 | 45.3 / 44.2 / 37.9 |
| | Wallet CPU, ms | 7.7 / 7.6 / 7.5 | 9.9 / 14.5 / 9.1 |
| `f4` | p50 | 256 / 254 / 254 | 312 / 532 / 289 |
| | p99 | 335 / 331 / 336 | 438 / 771 / 382 |
| | Messages | 368 / 368 / 368 | 432 / 508 / 413 |
| | On the path | 129 / 128 / 128 | 144 / 185 / 131 |
| | Node CPU, ms | 57.1 / 57.5 / 56.9 | 68.0 / 64.6 / 57.6 |
| `coins` | p50 | 608 / 609 / 606 | 711 / 892 / 762 |
| `chain` | p50 | 254 / 252 / 254 | 315 / 381 / 321 |
| `change` | p50 | 355 / 378 / 359 | 387 / 419 / 410 |
| `sleepy` | p50 | 164 / 164 / 164 | 244 / 262 / 241 |
| `spread` | p50 | 301 / 303 / 275 | 370 / 437 / 393 |
| `real` | Median, ms: a new shop | 254 / 252 / 254 | 258 / 257 / 260 |
| | A known shop | 250 / 250 / 250 | 253 / 255 / 254 |
| | A minted id | 252 / 251 / 251 | 254 / 254 / 256 |
| | A prepared id | 252 / 251 / 251 | 256 / 256 / 255 |
| | A view key | 251 / 251 / 251 | 256 / 254 / 256 |
| | Old seeds | 332 / 330 / 331 | 334 / 336 / 334 |
| | `send` | 365 / 337 / 327 | 337 / 400 / 372 |
| | `send`, until it exits | 348 / 337 / 353 | 443 / 459 / 445 |
| | The slowest of those | 517 / 446 / 408 | 862 / 939 / 921 |
| | `sync` | 400 / 409 / 410 | 538 / 576 / 572 |
| `sparse` | Node CPU, ms | 50.7 / 46.8 / 47.6 | 59.7 / 69.1 / 59.8 |
| | Messages | 296 / 301 / 303 | 345 / 358 / 346 |
| | fsyncs | 60 / 61 / 61 | 61 / 62 / 61 |
| | p50 | 279 / 279 / 279 | 279 / 294 / 282 |
| | p99 | 341 / 346 / 348 | 344 / 404 / 346 |
| | The largest node, MiB | 22.9 / 22.8 / 23.4 | 25.1 / 25.1 / 24.9 |

Messages on the path are counted [as before](cost-of-the-settle.md#messages).

**Loads that ran at once slowed far more than those that ran alone.** Alone, `f2` [had a p50 of 252](cost-of-the-fixes-after-0.5.0.md), and `sparse` is as fast as it was. So the extra wait is probably for the one disk or the cores that all nodes share. It was not traced.

## Throughput and idleness

`26933c20` ran on a second VM, which waited 1 / 4 / 2 s for its host in the runs of 0.5.0, and 3 / 77 / 20 s in the others. No run had a violation.

| Load | Figure | `77ded164` | `26933c20` |
|---|---|---|---|
| `overload` | Spends a second | 6390 / 6585 / 6752 | 6511 / 5675 / 5654 |
| | Node CPU, µs | 1112 / 1080 / 1054 | 1104 / 1263 / 1268 |
| | Share kept | 0.70 / 0.61 / 0.61 | 0.66 / 0.62 / 0.71 |
| `busy` | p50, ms | 3087 / 2907 / 2829 | 3136 / 4237 / 3576 |
| | p99 | 9402 / 9115 / 8857 | 9613 / 12055 / 10757 |
| | Node CPU, ms | 4.7 / 4.6 / 4.6 | 5.0 / 5.1 / 5.2 |
| `idle` | CPU, ms a second | 0.36 / 0.39 / 0.43 | 0.44 / 0.51 / 0.55 |

## Method

The figures are of `087bc20b`, a few commits before the release. It ran alternately with 0.5.0 (`77ded164`), three times each, on a 32-core AMD EPYC VM that ran nothing else.
The VM held all nodes and wallets, with fsync on [its one disk](a-shared-disk.md). Round trips took 80 ms unless a row says otherwise.
A range covers all three runs. **The VM's host was short of processors in one run of each,** which gave most of the worst figures.
Every payment became final. In that run of 0.6.0, `peak` broke the rule `progress` once.

Both were built without link-time optimisation:

    export CARGO_PROFILE_RELEASE_LTO=off CARGO_PROFILE_RELEASE_CODEGEN_UNITS=16
    cargo build --release --locked -p thistle -p thistle-lab
    play="experiments/the-settle/measure.py target/release"
    $play peak
    $play real & sleep 12; $play coins+chain+change+sleepy+spread; wait
    $play f2+f4
    experiments/turns/measure.py target/release/thistle-lab sparse

Loads joined by `+` run at once. The scripts hold each load's [`thistle-lab`](../docs/lab.md) command and seed.
