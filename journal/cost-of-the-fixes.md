# The cost of the fixes

Release 0.4.0 only fixes bugs, and keeps each fix whatever it costs. This sets it, at `c9cc480`, beside 0.3.0 (`5785a8d`). Later sections repeat the runs, [last at `8773fc62`](#all-four-loads-again-at-8773fc62). Fixes that came after that are not measured.

## Method

Both were built with `cargo build --release --locked`, and ran alternately, three times each with no warm-up, on one 32-core AMD EPYC VM that ran nothing else.
A run is [four commands](cost-of-the-log.md#method), in the order Peak, Sparse, Shops and real wallets, with the same seeds each time. It takes 5 minutes.

The host had other tenants. The VM's processors waited for the host's for 126 / 374 / 12 s in the runs of 0.3.0, and 289 / 27 / 13 s in those of 0.4.0.
Each release had its highest p50 and p99 in Peak when that wait was longest, so the third pair is the fairest.

## What changed

- **Half a round trip for each payment.** Sparse's median rose by 40 ms, which is the stated cost of [the fix for a child that was saved after its parent read as burnt](bugs/child-saved-after-parent-read-burnt.md).
- **More messages:** a fifth more in Sparse, 13% in Peak and 29% in Shops. The median run's node CPU rose by 7% in Sparse and 11% in Shops. Peak's ranges of CPU overlap.
- **A shop hears of a payment 120 to 135 ms later.** The half round trip explains 40 of that. The rest fits [an invoice's event waiting for a page](bugs/invoice-completed-twice-or-never.md), which was not timed apart.
- **With a minted id it hears 205 ms later,** since that id [is no longer prepared](bugs/cancel-offered-too-late.md).
- **A sync's requests grow with the wallet's coins,** [by 7 for each](bugs/stuck-beside-a-hole.md). With up to 8 receipts it took no longer.

No fix was timed alone. The loads with no delay, floods, repair of large stores, the shop's API at full rate and the full size were not run.

## Every run

**No run had a violation, and every payment became final.** Each cell has the three runs in order. Costs are for one payment, upkeep included.

| Peak: 60,088 payments | 0.3.0 | 0.4.0 |
|---|---|---|
| Slowest burn, s | 1.5 / 1.5 / 2.1 | 1.6 / 1.3 / 2.6 |
| Slowest repair, s | 13.5 / 18.1 / 12.2 | 18.3 / 18.0 / 13.7 |
| Final, ms: p50 | 284 / 296 / 267 | 344 / 323 / 319 |
| p99 | 391 / 409 / 361 | 466 / 429 / 444 |
| p99.9 | 490 / 510 / 447 | 570 / 529 / 610 |
| Slowest | 1,281 / 1,191 / 1,254 | 1,350 / 1,275 / 1,261 |
| Messages | 259 / 260 / 257 | 294 / 294 / 292 |
| Datagrams | 251 / 251 / 252 | 300 / 302 / 302 |
| KB | 114 / 115 / 114 | 113 / 113 / 113 |
| fsyncs | 15.0 / 12.7 / 18.7 | 12.9 / 16.5 / 17.3 |
| Node turns | 44 / 31 / 66 | 35 / 63 / 68 |
| Node CPU, ms | 13.7 / 12.6 / 14.6 | 13.6 / 15.4 / 15.7 |
| Wallet CPU, ms | 4.5 / 4.5 / 4.2 | 4.6 / 4.6 / 4.5 |

| Sparse: 1,546 payments | 0.3.0 | 0.4.0 |
|---|---|---|
| Final, ms: p50 | 245 / 245 / 245 | 285 / 285 / 285 |
| p99 | 248 / 248 / 248 | 291 / 292 / 293 |
| p99.9 | 251 / 249 / 251 | 325 / 325 / 325 |
| Slowest | 307 / 309 / 308 | 348 / 348 / 348 |
| Messages | 340 / 340 / 339 | 410 / 407 / 410 |
| Datagrams | 328 / 327 / 326 | 402 / 398 / 401 |
| KB | 105 / 103 / 104 | 109 / 107 / 109 |
| fsyncs | 37.0 / 36.8 / 36.9 | 37.0 / 36.9 / 36.9 |
| Node turns | 319 / 320 / 317 | 343 / 340 / 343 |
| Node CPU, ms | 36.8 / 37.1 / 35.5 | 39.3 / 39.4 / 38.6 |
| Wallet CPU, ms | 4.8 / 4.8 / 4.6 | 4.7 / 4.7 / 4.5 |

| Shops: 70,094 payments | 0.3.0 | 0.4.0 |
|---|---|---|
| Final, ms: p50 | 275 / 277 / 271 | 326 / 321 / 324 |
| p99 | 360 / 392 / 353 | 441 / 436 / 440 |
| p99.9 | 414 / 435 / 406 | 474 / 455 / 465 |
| Slowest | 538 / 609 / 515 | 635 / 613 / 636 |
| Messages | 224 / 224 / 224 | 290 / 290 / 290 |
| Datagrams | 237 / 237 / 238 | 303 / 304 / 304 |
| KB | 102 / 102 / 102 | 104 / 104 / 105 |
| fsyncs | 15.7 / 15.0 / 17.2 | 14.9 / 16.0 / 15.2 |
| Node turns | 40 / 37 / 46 | 45 / 50 / 44 |
| Node CPU, ms | 11.7 / 11.5 / 12.0 | 12.8 / 13.1 / 13.1 |
| Wallet CPU, ms | 3.9 / 3.9 / 3.8 | 3.9 / 3.9 / 4.0 |

| Lab wallets beside the real ones: 1,572 payments | 0.3.0 | 0.4.0 |
|---|---|---|
| Final, ms: p50 | 245 / 245 / 245 | 285 / 285 / 285 |
| p99 | 247 / 247 / 246 | 287 / 287 / 287 |
| p99.9 | 276 / 276 / 276 | 317 / 316 / 317 |
| Slowest | 318 / 316 / 315 | 356 / 356 / 356 |
| Messages | 357 / 356 / 356 | 429 / 429 / 430 |
| Datagrams | 350 / 349 / 349 | 420 / 420 / 420 |
| KB | 119 / 119 / 118 | 114 / 114 / 114 |
| fsyncs | 40.8 / 40.9 / 40.9 | 41.2 / 41.2 / 41.2 |
| Node turns | 313 / 314 / 312 | 334 / 334 / 334 |
| Node CPU, ms | 38.8 / 37.4 / 35.8 | 40.4 / 40.9 / 42.5 |
| Wallet CPU, ms | 5.0 / 4.8 / 4.5 | 4.8 / 4.8 / 5.1 |

| Real wallets, ms | Count | Median: 0.3.0 | 0.4.0 | Slowest: 0.3.0 | 0.4.0 |
|---|---|---|---|---|---|
| Prepared id | 20 | 248 / 247 / 247 | 381 / 380 / 380 | 250 / 249 / 252 | 383 / 384 / 383 |
| Minted id | 20 | 248 / 249 / 248 | 454 / 453 / 453 | 249 / 250 / 251 | 457 / 458 / 457 |
| Caller's id, known shop | 20 | 329 / 328 / 329 | 451 / 452 / 452 | 331 / 330 / 330 | 457 / 455 / 454 |
| Caller's id, new shop | 10 | 329 / 329 / 329 | 453 / 452 / 453 | 329 / 331 / 331 | 457 / 457 / 457 |
| `send --id`, until the shop sees it | 8 | 332 / 325 / 328 | 457 / 462 / 463 | 362 / 364 / 336 | 493 / 489 / 511 |
| `send --id`, until it exits | 8 | 379 / 363 / 369 | 420 / 412 / 418 | 418 / 401 / 389 | 465 / 424 / 451 |
| `sync` | 8 | 505 / 486 / 489 | 497 / 496 / 496 | 527 / 519 / 506 | 529 / 508 / 510 |
| Unlock | 16 | 122 / 132 / 118 | 118 / 117 / 122 | 170 / 163 / 138 | 153 / 141 / 180 |

| Requests of a `send` and its `sync` | 0.3.0 | 0.4.0 |
|---|---|---|
| The first receipt | 151 / 144 / 214 | 141 / 197 / 134 |
| The next seven, the same in every run | 137 each | 134, 141, 148, 155, 162, 169, 176 |

## Sparse again, at 7f1c506

Three alternating runs against 5785a8d on a quiet machine, of `trace calm --seed 740 --rate 75 --seconds 20` on 1,000 nodes at 80 ms. Both were built without LTO, so the CPU figures compare only with each other.
That commit still had two fixes that were later undone: earlier listing of stalls, and urged parent checks.

| Per payment | 5785a8d | 7f1c506 |
|---|---|---|
| p50, ms | 246, 246, 245 | 286, 286, 286 |
| p99, ms | 250, 248, 247 | 291, 291, 292 |
| Node CPU, ms | 48.0, 45.9, 43.0 | 49.6, 47.2, 47.7 |
| Messages | 341, 341, 342 | 410, 411, 411 |

## Three loads again, at 92798ac

Peak, Sparse and real wallets, by the same method. Shops was not run. The VM's processors waited for the host's for 16 / 19 / 89 s in the runs of 0.3.0, and 114 / 25 / 113 s in those of `92798ac`, so the second pair is the fairest.

- **Waits and messages are about as at `c9cc480`.** Against 0.3.0, Sparse's median is 40 ms higher, and a shop hears 115 to 135 ms later, or 205 with a minted id.
- **Node CPU is above 0.3.0's range in all three loads.** The median run's rose by 2% in Peak, 9% in Sparse and 14% beside the real wallets. At `c9cc480` the last had risen by 9%.
- **The unlock's median is 140 to 144 ms,** against 123 to 128 for 0.3.0 and 117 to 122 at `c9cc480`. The cause was not sought. That median is taken off the commands' rows, so their fall since `c9cc480` is no gain.

**No run had a violation, and every payment became final.**

| Peak: 60,088 payments | 0.3.0 | `92798ac` |
|---|---|---|
| Slowest burn, s | 1.4 / 2.1 / 2.4 | 1.4 / 1.3 / 1.4 |
| Slowest repair, s | 13.0 / 12.6 / 13.4 | 10.7 / 18.0 / 14.1 |
| Final, ms: p50 | 274 / 275 / 281 | 336 / 322 / 333 |
| p99 | 414 / 374 / 384 | 439 / 450 / 423 |
| p99.9 | 541 / 466 / 479 | 593 / 594 / 533 |
| Slowest | 1,260 / 1,270 / 1,120 | 1,266 / 1,266 / 1,287 |
| Messages | 260 / 260 / 258 | 293 / 293 / 293 |
| Datagrams | 252 / 252 / 251 | 300 / 302 / 301 |
| KB | 115 / 115 / 114 | 113 / 113 / 113 |
| fsyncs | 17.1 / 16.8 / 15.4 | 14.0 / 16.6 / 14.6 |
| Node turns | 57 / 55 / 48 | 44 / 64 / 48 |
| Node CPU, ms | 14.5 / 14.5 / 13.8 | 14.6 / 15.7 / 14.7 |
| Wallet CPU, ms | 4.4 / 4.5 / 4.5 | 4.8 / 4.6 / 4.7 |

| Sparse: 1,546 payments | 0.3.0 | `92798ac` |
|---|---|---|
| Final, ms: p50 | 245 / 245 / 245 | 285 / 285 / 286 |
| p99 | 247 / 248 / 248 | 294 / 291 / 292 |
| p99.9 | 249 / 259 / 249 | 324 / 324 / 325 |
| Slowest | 309 / 308 / 310 | 348 / 348 / 349 |
| Messages | 341 / 339 / 340 | 409 / 408 / 410 |
| Datagrams | 329 / 327 / 329 | 400 / 399 / 401 |
| KB | 106 / 105 / 105 | 109 / 108 / 108 |
| fsyncs | 37.0 / 37.0 / 37.0 | 36.9 / 36.9 / 37.1 |
| Node turns | 320 / 318 / 321 | 342 / 340 / 342 |
| Node CPU, ms | 36.2 / 36.2 / 36.7 | 39.4 / 38.7 / 41.8 |
| Wallet CPU, ms | 4.7 / 4.6 / 4.7 | 4.6 / 4.6 / 5.1 |

| Lab wallets beside the real ones: 1,572 payments | 0.3.0 | `92798ac` |
|---|---|---|
| Final, ms: p50 | 245 / 245 / 245 | 286 / 286 / 286 |
| p99 | 247 / 247 / 247 | 288 / 288 / 288 |
| p99.9 | 276 / 277 / 276 | 317 / 317 / 316 |
| Slowest | 318 / 317 / 316 | 359 / 356 / 357 |
| Messages | 356 / 357 / 355 | 429 / 429 / 429 |
| Datagrams | 349 / 350 / 346 | 420 / 420 / 420 |
| KB | 119 / 120 / 116 | 114 / 114 / 114 |
| fsyncs | 40.8 / 40.9 / 40.9 | 41.2 / 41.2 / 41.2 |
| Node turns | 312 / 313 / 312 | 334 / 334 / 334 |
| Node CPU, ms | 39.4 / 38.9 / 39.5 | 44.8 / 44.1 / 44.9 |
| Wallet CPU, ms | 5.0 / 5.0 / 5.1 | 5.4 / 5.3 / 5.5 |

| Real wallets, ms | Count | Median: 0.3.0 | `92798ac` | Slowest: 0.3.0 | `92798ac` |
|---|---|---|---|---|---|
| Prepared id | 20 | 249 / 248 / 248 | 381 / 381 / 381 | 252 / 250 / 251 | 382 / 385 / 384 |
| Minted id | 20 | 249 / 249 / 249 | 453 / 453 / 453 | 252 / 251 / 252 | 456 / 457 / 456 |
| Caller's id, known shop | 20 | 329 / 329 / 330 | 452 / 452 / 452 | 333 / 331 / 332 | 456 / 456 / 455 |
| Caller's id, new shop | 10 | 329 / 329 / 330 | 455 / 454 / 453 | 332 / 331 / 331 | 456 / 455 / 455 |
| `send --id`, until the shop sees it | 8 | 330 / 342 / 336 | 444 / 452 / 453 | 359 / 375 / 367 | 485 / 490 / 483 |
| `send --id`, until it exits | 8 | 373 / 365 / 365 | 427 / 427 / 406 | 411 / 385 / 393 | 443 / 456 / 444 |
| `sync` | 8 | 493 / 483 / 486 | 485 / 480 / 491 | 533 / 513 / 506 | 524 / 531 / 524 |
| Unlock | 16 | 123 / 127 / 128 | 144 / 140 / 142 | 159 / 169 / 186 | 170 / 159 / 175 |

| Requests of a `send` and its `sync` | 0.3.0 | `92798ac` |
|---|---|---|
| The first receipt | 151 / 158 / 151 | 141 / 120 / 141 |
| The next seven, the same in every run | 137 each | 134, 141, 148, 155, 162, 169, 176 |

## All four loads again, at 8773fc62

The same method. The VM's processors waited for the host's for 72 / 206 / 74 s in the runs of 0.3.0, and 16 / 103 / 100 s in those of `8773fc62`, so the third pair is the fairest.
The loads with no delay, floods, repair of large stores, the shop's API at full rate and the full size were not run.

- **Waits and messages are about as at `c9cc480`.** Against 0.3.0, Sparse's median is 40 ms higher, Peak's 54 and Shops' 46. A shop hears 120 to 135 ms later, or 205 with a minted id.
- **Node CPU is above 0.3.0's range in every load.** The median run's rose by 10% in Peak and Sparse, 14% in Shops and 7% beside the real wallets.
- **Peak's slowest repair took 18 s in each run,** against 8 to 13 for 0.3.0, which took 18 s in one earlier run. The cause was not sought.
- The slower unlock of `92798ac` did not recur.

**No run had a violation, and every payment became final.**

| Peak: 60,088 payments | 0.3.0 | `8773fc62` |
|---|---|---|
| Slowest burn, s | 2.3 / 1.6 / 1.3 | 1.2 / 1.2 / 1.4 |
| Slowest repair, s | 13.4 / 11.5 / 8.4 | 17.7 / 17.8 / 17.9 |
| Final, ms: p50 | 275 / 283 / 276 | 318 / 330 / 330 |
| p99 | 407 / 398 / 368 | 434 / 450 / 432 |
| p99.9 | 521 / 489 / 465 | 588 / 583 / 538 |
| Slowest | 1,282 / 1,230 / 1,112 | 1,348 / 1,319 / 1,282 |
| Messages | 259 / 260 / 258 | 293 / 293 / 293 |
| Datagrams | 252 / 252 / 251 | 303 / 302 / 301 |
| KB | 115 / 115 / 114 | 113 / 113 / 113 |
| fsyncs | 17.0 / 15.2 / 16.6 | 17.3 / 15.1 / 15.2 |
| Node turns | 56 / 45 / 54 | 68 / 52 / 52 |
| Node CPU, ms | 14.1 / 13.5 / 13.8 | 15.9 / 15.0 / 15.1 |
| Wallet CPU, ms | 4.4 / 4.4 / 4.3 | 4.5 / 4.6 / 4.7 |

| Sparse: 1,546 payments | 0.3.0 | `8773fc62` |
|---|---|---|
| Final, ms: p50 | 245 / 245 / 245 | 285 / 285 / 285 |
| p99 | 248 / 248 / 249 | 291 / 293 / 294 |
| p99.9 | 252 / 257 / 251 | 324 / 325 / 324 |
| Slowest | 308 / 309 / 309 | 348 / 349 / 349 |
| Messages | 340 / 341 / 341 | 410 / 410 / 409 |
| Datagrams | 328 / 330 / 330 | 402 / 401 / 401 |
| KB | 105 / 106 / 105 | 109 / 108 / 109 |
| fsyncs | 37.0 / 37.0 / 36.9 | 37.0 / 36.9 / 37.0 |
| Node turns | 319 / 322 / 322 | 344 / 342 / 342 |
| Node CPU, ms | 37.0 / 36.0 / 37.6 | 39.9 / 40.7 / 40.5 |
| Wallet CPU, ms | 4.8 / 4.6 / 4.9 | 4.6 / 4.7 / 4.7 |

| Shops: 70,094 payments | 0.3.0 | `8773fc62` |
|---|---|---|
| Final, ms: p50 | 278 / 284 / 270 | 321 / 324 / 324 |
| p99 | 364 / 401 / 355 | 436 / 440 / 440 |
| p99.9 | 422 / 445 / 410 | 465 / 472 / 462 |
| Slowest | 582 / 560 / 571 | 620 / 614 / 620 |
| Messages | 224 / 224 / 224 | 290 / 290 / 290 |
| Datagrams | 237 / 236 / 238 | 304 / 304 / 304 |
| KB | 102 / 102 / 102 | 104 / 104 / 104 |
| fsyncs | 15.3 / 13.7 / 17.1 | 16.1 / 15.2 / 15.4 |
| Node turns | 38 / 31 / 47 | 51 / 45 / 46 |
| Node CPU, ms | 11.7 / 11.2 / 11.8 | 13.7 / 13.4 / 13.4 |
| Wallet CPU, ms | 4.0 / 3.9 / 3.7 | 4.0 / 4.0 / 4.0 |

| Lab wallets beside the real ones: 1,572 payments | 0.3.0 | `8773fc62` |
|---|---|---|
| Final, ms: p50 | 245 / 245 / 245 | 285 / 285 / 285 |
| p99 | 248 / 247 / 247 | 287 / 287 / 288 |
| p99.9 | 277 / 276 / 276 | 316 / 316 / 316 |
| Slowest | 316 / 316 / 317 | 356 / 356 / 356 |
| Messages | 356 / 357 / 357 | 430 / 430 / 430 |
| Datagrams | 349 / 352 / 353 | 421 / 421 / 420 |
| KB | 118 / 121 / 123 | 114 / 115 / 114 |
| fsyncs | 40.9 / 40.8 / 41.0 | 41.3 / 41.3 / 41.2 |
| Node turns | 311 / 312 / 313 | 336 / 336 / 334 |
| Node CPU, ms | 41.0 / 40.6 / 37.5 | 43.3 / 42.7 / 44.9 |
| Wallet CPU, ms | 5.4 / 5.2 / 4.7 | 5.0 / 5.0 / 5.2 |

| Real wallets, ms | Count | Median: 0.3.0 | `8773fc62` | Slowest: 0.3.0 | `8773fc62` |
|---|---|---|---|---|---|
| Prepared id | 20 | 249 / 249 / 247 | 381 / 380 / 382 | 252 / 251 / 250 | 384 / 383 / 385 |
| Minted id | 20 | 250 / 249 / 248 | 453 / 452 / 454 | 254 / 250 / 250 | 456 / 455 / 457 |
| Caller's id, known shop | 20 | 330 / 330 / 328 | 453 / 452 / 453 | 334 / 331 / 330 | 455 / 455 / 460 |
| Caller's id, new shop | 10 | 331 / 330 / 329 | 452 / 452 / 453 | 332 / 332 / 331 | 454 / 455 / 456 |
| `send --id`, until the shop sees it | 8 | 353 / 339 / 335 | 460 / 459 / 459 | 366 / 363 / 345 | 482 / 516 / 495 |
| `send --id`, until it exits | 8 | 389 / 373 / 387 | 420 / 421 / 414 | 394 / 404 / 415 | 458 / 459 / 462 |
| `sync` | 8 | 513 / 491 / 491 | 493 / 494 / 496 | 533 / 506 / 505 | 513 / 552 / 535 |
| Unlock | 16 | 132 / 130 / 121 | 120 / 121 / 128 | 168 / 170 / 144 | 170 / 158 / 167 |

| Requests of a `send` and its `sync` | 0.3.0 | `8773fc62` |
|---|---|---|
| The first receipt | 158 / 151 / 158 | 141 / 141 / 148 |
| The next seven, the same in every run | 137 each | 134, 141, 148, 155, 162, 169, 176 |
