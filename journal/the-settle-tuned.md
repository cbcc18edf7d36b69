# The settle, tuned

This repeats most of [the cost of the settle](cost-of-the-settle.md) at `a2490d0c`, after [two heads](two-heads.md), [waking less](waking-less.md) and [streams](streams-and-one-window.md), beside 0.4.0 (`62234e8e`).
**Under a light load most goals are met. Peak misses both of its own and is slower than 0.4.0, as are many small coins and bursts from one coin.** No run had a violation, or a payment that did not become final.

## The goals

All are at round trips of 80 ms. Times are medians in ms unless a row says otherwise, and ranges are of three runs.

| Subject | Goal | 0.4.0 | `a2490d0c` | Verdict |
|---|---|---|---|---|
| An offline recipient | Final when the payer reports | | | Not measured again. Met at `443c6e45` |
| A payout to 40,000 offline recipients | All final in 30 s, with proofs that pass | | | Not measured again. Met in two parts at `443c6e45` |
| A shop with only a view key | Events as soon as any other | Cannot | 251–255 | Met |
| Served, with the caller's id, until the shop's event | 270 | 453–458 | 250–259 | Met |
| `send --id` until it exits | 350 | 416–422 | 328–348 | Met, narrowly |
| `sync` with one receipt | 420 | 487–506 | 401–422 | Met in two runs, **missed** in one |
| Peak: p50 | 270 | 323–348 | 314–448 | **Missed,** and slower than 0.4.0 in two runs |
| Peak: p99 | 360 | 845–886 | 1,516–3,581 | **Missed,** and slower than 0.4.0 |
| Messages on a payment's path | 100 | 241–242; in Peak 231–232 | 70; in Peak 90–93 | Met |
| The same at `f = 4` | Under 242 | 757 | 128–131 | Met |
| Many small coins | No slower | 474–477 | 604–614 | **Missed** |
| Money spent again at once | No slower | 296–297 | 251–254 | Met |
| Sleepy recipients | No slower | | | Not measured again. Met in two runs at `443c6e45` |
| Unequal round trips: p50; p99 | No slower | 337–346; 403–417 | 277–281; 380–411 | Met. The slowest took 448–496, against 425–479 |
| A chain of change | 2 round trips a link | | | Not measured. **A burst from one coin is slower:** 350–360 against 288–292 |
| Upgraded wallets | To be reported | | 332–334 | Old seeds take a round trip more |

A calm load's tail has no goal, but **it is slower too:** a p99 of 322–323 against 294–297.

## Method

    CARGO_PROFILE_RELEASE_LTO=off CARGO_PROFILE_RELEASE_CODEGEN_UNITS=16 cargo build --release --locked -p thistle -p thistle-lab
    experiments/the-settle/measure.py target/release peak real f2+f4 coins+chain+change+spread

Both ran alternately with [that script](../experiments/the-settle/README.md), three times each with no warm-up, on a 32-core VM that ran nothing else (AMD EPYC). A run takes 3 minutes.

**Neither had link-time optimisation, which releases have, and the host was busy.** The VM's processors waited for the host's for 194 / 159 / 24 s in the runs of 0.4.0, and 66 / 13 / 134 s in those of `a2490d0c`.
Peak is worse than it was at `443c6e45` (p50 297–305, p99 1,445–2,140), but 0.4.0's own p99 also rose, from 447–507. So these runs cannot tell whether the code or the conditions did that.
The best Peak of `a2490d0c` is the run that waited least. 0.4.0 waited longer in all, and suffered far less.

Shops, floods, overload, gateways and the growth of disks were not measured again.

## Every run

Each cell has the three runs in order. Costs are for one payment, and messages are split [as before](cost-of-the-settle.md#messages).

| Peak: 60,088 payments | 0.4.0 | `a2490d0c` |
|---|---|---|
| Final, ms: p50 | 348 / 338 / 323 | 421 / 314 / 448 |
| p99 | 886 / 845 / 863 | 3,581 / 1,516 / 2,955 |
| p99.9 | 1,413 / 1,333 / 1,466 | 4,517 / 2,026 / 3,871 |
| Slowest | 1,590 / 2,160 / 1,711 | 4,968 / 2,793 / 6,687 |
| Messages | 292 / 293 / 293 | 220 / 219 / 218 |
| On the path | 231 / 232 / 232 | 91 / 93 / 90 |
| Of those, `Check` and `State` | 176 / 176 / 177 | 5 / 5 / 5 |
| For records | 18 / 18 / 18 | 69 / 68 / 70 |
| Of those, `Accept` | 7 / 7 / 7 | 36 / 36 / 37 |
| For watching | 19 / 19 / 19 | 21 / 21 / 22 |
| For upkeep | 23 / 23 / 23 | 39 / 36 / 36 |
| KB | 113 / 113 / 113 | 209 / 210 / 209 |
| Node CPU, ms | 16.3 / 16.5 / 17.8 | 19.4 / 18.5 / 18.5 |
| Wallet CPU, ms | 5.2 / 4.9 / 5.1 | 5.9 / 6.0 / 5.8 |
| Slowest burn, s | 1.9 / 3.5 / 1.5 | 5.8 / 5.4 / 5.2 |
| Slowest repair, s | 18.6 / 19.7 / 15.0 | 24.9 / 13.2 / 25.1 |

| Peak | p99 of each 5 s, ms |
|---|---|
| 0.4.0, run 1 | 381, 362, 386, 521, 400, 385, 492, 407, 504, 1428, 429, 465 |
| 0.4.0, run 2 | 384, 388, 426, 447, 361, 373, 409, 396, 589, 1354, 460, 457 |
| 0.4.0, run 3 | 402, 349, 354, 464, 352, 343, 404, 358, 484, 1496, 407, 429 |
| `a2490d0c`, run 1 | 436, 1143, 2234, 2881, 1507, 532, 1042, 1149, 494, 3278, 3949, 4486 |
| `a2490d0c`, run 2 | 430, 378, 445, 1214, 1110, 780, 568, 632, 646, 2103, 1666, 1140 |
| `a2490d0c`, run 3 | 570, 495, 402, 1756, 2589, 1229, 1149, 1025, 614, 3111, 3848, 3274 |

| Calm: 1,020 payments | `f = 2`: 0.4.0 | `a2490d0c` | `f = 4`: 0.4.0 | `a2490d0c` |
|---|---|---|---|---|
| Final, ms: p50 | 289 / 287 / 287 | 253 / 252 / 252 | 290 / 288 / 289 | 259 / 256 / 255 |
| p99 | 297 / 294 / 296 | 322 / 323 / 323 | 299 / 295 / 296 | 329 / 333 / 329 |
| p99.9 | 305 / 299 / 302 | 434 / 439 / 431 | 305 / 300 / 301 | 434 / 437 / 436 |
| Slowest | 358 / 358 / 357 | 488 / 493 / 489 | 360 / 360 / 363 | 496 / 492 / 492 |
| Messages | 330 / 330 / 331 | 200 / 200 / 200 | 916 / 917 / 916 | 369 / 371 / 367 |
| On the path | 241 / 242 / 241 | 70 / 70 / 70 | 757 / 757 / 757 | 129 / 131 / 128 |
| Of those, `Check` and `State` | 194 / 194 / 194 | 0 / 0 / 0 | 669 / 668 / 669 | 2 / 3 / 1 |
| For records | 31 / 31 / 31 | 75 / 75 / 75 | 58 / 58 / 58 | 140 / 140 / 140 |
| Of those, `Accept` | 7 / 7 / 7 | 29 / 29 / 29 | 13 / 13 / 13 | 54 / 54 / 54 |
| For watching | 24 / 24 / 24 | 24 / 24 / 24 | 42 / 41 / 42 | 41 / 41 / 42 |
| For upkeep | 34 / 33 / 34 | 31 / 30 / 31 | 60 / 61 / 59 | 58 / 59 / 58 |
| KB | 98 / 98 / 106 | 124 / 124 / 125 | 256 / 256 / 256 | 290 / 295 / 287 |
| Node CPU, ms | 33.0 / 29.4 / 30.0 | 32.4 / 32.0 / 31.2 | 64.7 / 58.3 / 58.9 | 58.8 / 58.6 / 58.0 |
| Wallet CPU, ms | 5.8 / 5.1 / 5.2 | 8.2 / 8.1 / 7.9 | 7.1 / 6.3 / 6.4 | 11.4 / 11.1 / 10.5 |

Each median of the real wallets is of a few payments. The commands' times are less the unlock.

| Until the shop's event, ms | Median: 0.4.0 | `a2490d0c` | Slowest: 0.4.0 | `a2490d0c` |
|---|---|---|---|---|
| `POST /v1/payments` with a prepared id | 385 / 383 / 384 | 259 / 251 / 251 | 387 / 387 / 387 | 265 / 251 / 255 |
| With a minted id | 456 / 457 / 454 | 255 / 251 / 252 | 458 / 458 / 457 | 259 / 253 / 253 |
| With the caller's id, to a known shop | 456 / 456 / 454 | 253 / 250 / 251 | 459 / 459 / 458 | 255 / 252 / 255 |
| To a new shop | 458 / 455 / 453 | 259 / 252 / 254 | 460 / 457 / 456 | 262 / 255 / 256 |
| To a shop with only a view key | – | 255 / 251 / 252 | – | 264 / 254 / 255 |
| Between seeds from before 0.5.0 | – | 334 / 332 / 332 | – | 335 / 333 / 335 |
| `thistle wallet send --id` | 463 / 460 / 467 | 355 / 342 / 324 | 495 / 483 / 498 | 391 / 352 / 379 |
| The same, until it exits | 422 / 421 / 416 | 348 / 347 / 328 | 434 / 425 / 424 | 391 / 362 / 369 |
| `thistle wallet sync` with one receipt, until it exits | 487 / 494 / 506 | 412 / 422 / 401 | 502 / 498 / 520 | 501 / 538 / 489 |
| The unlock alone | 145 / 130 / 130 | 141 / 130 / 151 | 170 / 146 / 168 | 177 / 147 / 185 |

| Final, ms, on 60 nodes | p50: 0.4.0 | `a2490d0c` | p99: 0.4.0 | `a2490d0c` | Slowest: 0.4.0 | `a2490d0c` |
|---|---|---|---|---|---|---|
| `coins`: each payment needs 30 receipts | 477 / 474 / 477 | 604 / 614 / 608 | 481 / 479 / 498 | 608 / 626 / 611 | 481 / 479 / 498 | 608 / 626 / 611 |
| `chain`: money is spent again at once | 297 / 296 / 297 | 254 / 253 / 251 | 301 / 306 / 310 | 293 / 267 / 261 | 302 / 307 / 314 | 297 / 270 / 266 |
| `change`: bursts of ten from one coin | 288 / 288 / 292 | 359 / 360 / 350 | 320 / 319 / 321 | 484 / 507 / 461 | 321 / 320 / 322 | 491 / 556 / 463 |
| `spread`: round trips of 20 to 140 ms | 337 / 343 / 346 | 281 / 278 / 277 | 403 / 417 / 412 | 411 / 380 / 382 | 425 / 479 / 446 | 455 / 448 / 496 |
