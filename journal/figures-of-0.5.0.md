# The figures of 0.5.0

The method is that of [the manual's page](../docs/performance.md). Each cell has the runs in order, and none was dropped.
The measured commit, `2c9aa57f`, lacks the pardon of a draw and the last fixes. The VM's processors waited for the host's for 12 / 3 / 7 s in the runs of 0.4.0, and 10 / 8 / 4 s in those of 0.5.0.
Both releases took about a quarter more CPU for `sparse` than [on an earlier VM](waking-less.md), so compare only within a row.

| Load | Figure | 0.4.0 | `2c9aa57f` |
|---|---|---|---|
| `peak` | Final, ms: p50 | 324 / 319 / 323 | 313 / 326 / 306 |
|  | p99 | 917 / 603 / 718 | 2379 / 2372 / 2174 |
|  | p99.9 | 1315 / 937 / 1300 | 2900 / 2905 / 2650 |
|  | Slowest | 1602 / 1277 / 1744 | 3462 / 3428 / 3100 |
|  | Slowest burn, s | 2.1 / 2.7 / 1.9 | 5.1 / 4.0 / 4.4 |
|  | Slowest repair, s | 13.9 / 13.0 / 12.4 | 24.9 / 12.9 / 13.4 |
|  | Messages | 293 / 293 / 292 | 218 / 220 / 215 |
|  | KB | 113 / 113 / 113 | 209 / 210 / 207 |
|  | Node CPU, ms | 18.0 / 18.1 / 17.8 | 18.9 / 18.9 / 18.5 |
|  | Wallet CPU, ms | 5.1 / 4.9 / 5.1 | 5.1 / 5.1 / 5.3 |
| `f2` | Final, ms: p50 | 287 / 287 / 288 | 252 / 253 / 251 |
|  | p99 | 294 / 296 / 296 | 319 / 328 / 316 |
|  | Slowest | 357 / 359 / 359 | 489 / 487 / 487 |
|  | Messages | 331 / 331 / 331 | 200 / 199 / 200 |
|  | KB | 111 / 105 / 101 | 123 / 123 / 124 |
|  | Node CPU, ms | 30.5 / 30.6 / 31.8 | 31.9 / 32.5 / 31.0 |
|  | Wallet CPU, ms | 5.1 / 5.2 / 5.5 | 8.0 / 8.3 / 7.7 |
| `f4` | Final, ms: p50 | 288 / 289 / 289 | 256 / 258 / 254 |
|  | p99 | 295 / 297 / 299 | 331 / 328 / 320 |
|  | Slowest | 361 / 361 / 361 | 497 / 490 / 491 |
|  | Messages | 916 / 918 / 918 | 368 / 367 / 368 |
|  | KB | 256 / 261 / 257 | 289 / 289 / 289 |
|  | Node CPU, ms | 59.5 / 60.3 / 62.6 | 59.1 / 59.0 / 58.2 |
|  | Wallet CPU, ms | 6.4 / 6.5 / 6.8 | 10.7 / 11.3 / 10.2 |
| `coins` | Final, ms: p50 | 475 / 475 / 476 | 612 / 615 / 612 |
|  | p99 | 483 / 480 / 489 | 617 / 625 / 624 |
| `chain` | p50 | 297 / 296 / 297 | 254 / 254 / 252 |
|  | p99 | 310 / 308 / 312 | 304 / 318 / 299 |
| `change` | p50 | 291 / 289 / 290 | 350 / 382 / 359 |
|  | p99 | 320 / 320 / 320 | 463 / 556 / 493 |
| `sleepy` | p50 | 244 / 244 / 244 | 164 / 165 / 164 |
|  | p99 | 248 / 247 / 247 | 197 / 195 / 182 |
| `spread` | p50 | 340 / 353 / 354 | 297 / 296 / 299 |
|  | p99 | 417 / 395 / 429 | 403 / 426 / 401 |
|  | Slowest | 504 / 423 / 464 | 492 / 451 / 593 |
| `real` | Median, ms: a new shop | 459 / 457 / 460 | 254 / 254 / 254 |
|  | A known shop | 458 / 454 / 457 | 250 / 251 / 250 |
|  | A minted id | 459 / 454 / 455 | 251 / 252 / 250 |
|  | A prepared id | 383 / 382 / 383 | 251 / 252 / 251 |
|  | A view key | – | 251 / 252 / 251 |
|  | Old seeds | – | 331 / 332 / 331 |
|  | `send` | 462 / 476 / 455 | 341 / 342 / 324 |
|  | `send`, until it exits | 441 / 430 / 399 | 320 / 356 / 340 |
|  | The slowest of those | 445 / 493 / 472 | 408 / 451 / 503 |
|  | `sync` | 481 / 482 / 489 | 437 / 427 / 420 |
|  | The slowest of those | 544 / 512 / 505 | 485 / 488 / 481 |
|  | The unlock | 152 / 144 / 155 | 158 / 144 / 144 |
| `sparse` | Node CPU, ms | 73.3 / 70.6 / 72.0 | 49.5 / 50.6 / 49.6 |
|  | Wallet CPU, ms | 7.5 / 7.2 / 7.5 | 11.8 / 12.1 / 11.5 |
|  | Messages | 417 / 417 / 416 | 302 / 299 / 305 |
|  | fsyncs | 37 / 37 / 37 | 61 / 60 / 61 |
|  | Nodes' turns | 582 / 584 / 581 | 189 / 186 / 191 |
|  | Final, ms: p50 | 325 / 325 / 324 | 278 / 279 / 280 |
|  | p99 | 371 / 372 / 369 | 353 / 344 / 341 |
|  | The largest node, MiB | 19.4 / 19.4 / 19.2 | 23.0 / 23.0 / 23.2 |

Messages on the path are counted [as before](cost-of-the-settle.md#messages).

## Beside the baseline

On another VM of the same kind.

| `saturate` | `e819163` | `26058c47` |
|---|---|---|
| Spends a second | 9375 / 9147 / 8831 | 6190 / 6088 / 5810 |
| Node CPU, µs | 766 / 779 / 810 | 1105 / 1115 / 1182 |

## Single runs

`overload`, `idle` and `busy` ran once for each release, on a third VM. In `busy` its processors waited 24 s for the host's, with either release.
`half`, `payroll`, `shop` and `walk` were not run.

| Load | Figure | Goal | 0.4.0 | 0.5.0 | Verdict |
|---|---|---|---|---|---|
| `overload`: bare spends on 7 nodes, with no log or notes | The best rate, a second | | 12,422 | 6,229 | **Half as many** |
| | Node CPU for each, µs | | 585 | 1,149 | **More** |
| | The share that is kept when twice as many are offered | 0.9 | 0.83 | 0.69 | **Missed** |
| `busy`: 6,000 payments a second for 12 s on 100 nodes, which builds a backlog | p50, s | | 2.1 | 3.3 | **Slower** |
| | p99, s | 0.25 | 9.6 | 9.4 | **Missed** |
| | Node CPU for each, ms | 2.5 | 4.6 | 4.8 | **Missed** |
| `idle`: 200 nodes | A node's CPU, ms a second | A third | 0.62 | 0.41 | **Missed** |
