# What the fixes after 0.5.0 cost

`77ded164` and `a01a710d` ran alternately, three times each, on a 32-core AMD EPYC VM that ran nothing else, built without link-time optimisation:

    experiments/the-settle/measure.py target/release real f2 saturate

`a01a710d` also has [an attempt](bugs/double-spend-never-burns-after-two-crashes.md) that was then taken out. No fix was timed alone, and no load with faults was run. No run had a violation.

| | 0.5.0 | With the fixes |
|---|---|---|
| Until a known shop's event, ms | 250, 252, 251 | 252, 251, 251 |
| `send` until it exits, ms | 348, 330, 354 | 414, 439, 429 |
| `sync` with one receipt, ms | 443, 408, 395 | 522, 483, 538 |
| `f2`, p50, ms | 248, 247, 248 | 248, 249, 249 |
| `f2`, p99, ms | 313, 312, 314 | 313, 315, 317 |
| `f2`, messages a payment | 203, 203, 203 | 228, 228, 228 |
| `f2`, node CPU a payment, ms | 31.0, 29.7, 31.8 | 34.2, 36.5, 36.8 |
| `f2`, wallet CPU a payment, ms | 7.4, 7.0, 7.7 | 8.0, 8.7, 8.9 |
| `saturate`, spends a second | 6,364, 6,888, 5,929 | 6,591, 5,950, 5,943 |

The commands each gained the round trip that their accounts predict. 24 of the 25 messages are the watches of spare inboxes.
The node's CPU is not traced: those watches and the rename after each sync are the guesses. In the last run with the fixes the VM waited 23 s for its host's processors, against at most 4 in the others.

## With the later fixes

`7c262975` ran against `77ded164` in the same way. It adds the folder's sync, parity, wider stamps and the rules for lone items, but not [the last fix of skips](bugs/logged-chunk-is-skipped.md). No run had a violation.

| | 0.5.0 | With the fixes |
|---|---|---|
| Until a known shop's event, ms | 251, 251, 250 | 253, 253, 254 |
| `send` until it exits, ms | 362, 339, 338 | 419, 424, 428 |
| `sync` with one receipt, ms | 436, 455, 422 | 482, 503, 500 |
| `f2`, p50, ms | 248, 248, 247 | 252, 252, 253 |
| `f2`, p99, ms | 315, 312, 310 | 328, 329, 327 |
| `f2`, messages a payment | 203, 202, 203 | 231, 232, 230 |
| `f2`, node CPU a payment, ms | 32.4, 32.4, 30.5 | 39.9, 39.8, 41.4 |
| `f2`, wallet CPU a payment, ms | 7.9, 7.9, 7.3 | 8.5, 8.5, 8.7 |
| `saturate`, spends a second | 6,663, 6,552, 7,327 | 6,227, 6,164, 6,041 |

## With spare journals, and without chunk skips

`8d9fc9f5` ran against `77ded164` in the same way. No run had a violation.

| | 0.5.0 | With the fixes |
|---|---|---|
| Until a known shop's event, ms | 251, 251, 251 | 253, 254, 254 |
| `send` until it exits, ms | 337, 339, 348 | 435, 440, 437 |
| `sync` with one receipt, ms | 410, 421, 413 | 542, 504, 490 |
| `f2`, p50, ms | 248, 247, 248 | 252, 253, 252 |
| `f2`, p99, ms | 312, 312, 316 | 337, 337, 334 |
| `f2`, messages a payment | 202, 203, 203 | 232, 232, 232 |
| `f2`, node CPU a payment, ms | 31.7, 29.4, 31.1 | 40.7, 42.1, 42.5 |
| `f2`, wallet CPU a payment, ms | 7.6, 7.0, 7.5 | 8.4, 8.9, 8.9 |
| `saturate`, spends a second | 6,151, 6,510, 6,304 | 6,023, 5,850, 6,151 |
