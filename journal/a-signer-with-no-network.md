# A signer with no network

The whole supply lay under one seed, which had to be online for each payment. The manual's way round that was a new wallet after
each spend. That forgets every id and payout, so the same payroll pays again. [The desk](a-desk-that-cannot-spend.md) is the online half of the answer, and this is the other.

## What a plan holds

| Option | Verdict |
|---|---|
| Transactions, which the signer checks | Each output needs a rule: is it a row, or true change? A rule that is forgotten is a hidden output. |
| Coins and rows, from which the signer builds the transactions | **Chosen.** A bare key, a sum and a false change have no place in the file. The price is that the tree is frozen, since desk and signer may run different releases. |

The first was not built. The desk builds only the merges and the split in order to open a signed file, since no other transaction's outputs are inputs.

Each transaction's entropy follows from the view key, its coins and its rows, and not from a date, an id or a version. With random entropy, a plan that was made
again would sign its coins for other transactions, and the journal would refuse it. As it is, a lost plan, a lost desk, and a payout that is cancelled and reopened all give the same signatures, as long as the desk picks the same coins.

A `send` with no `--id` takes its terms for its id. An id from the coins was the first idea, but a trip that is begun anew after a crash in `submit` finds other coins, and would pay twice.

## What the signatures leave out

A spend's signature covers no id and no version, so a courier could have filed a true payment under another id. One more signature seals the whole file.
That also lets a restored signer take in a desk's files without trusting the desk, and without building their transactions again.

## Traps

- A desk can work out the key of a merge's output, and list that among the plan's coins. The signer would have signed it twice within one plan, which no journal sees. The tree checks all its own inputs.
- The journal read its own files with no check of their seals. The fuzz target made that panic, by a row numbered 2³² − 1.
- If a plan's name covered its upkeep, one more incoming note would give the same payment a second name. So the cleared notes have files of their own.

## What the signer cannot know

It checks that each coin's key is the wallet's, and that its origin pays that amount. But a desk can make up an origin too, and only the network knows better.
Such a plan pays nobody, and can tie up the true coins that it merges. So a desk can destroy, and cannot steal.

A screen cannot show 40,000 rows. It shows up to 40, and the sum of the rest. The digest covers all, and `--digest` makes a script check it.

## Times

`experiments/trips/trip.py target/release 40000` pays 40,000 different addresses. The wallet and 7 nodes shared 3 cores of a crowded AMD EPYC, with no LTO and their files in memory. So go by the CPU times, which are the command's alone. Three runs:

| Step | Wall, s | CPU, s |
|---|---|---|
| `payout --unsigned` | 2.4–2.7 | 2.5–2.8 |
| `payout --digest` | 0.5 | 0.8–0.9 |
| `sign` | 3.0–3.4 | 4.7–5.8 |
| `sign` on one core | 4.1–4.7 | 4.1–4.7 |
| `submit` | 13.0–16.6 | 15.4–16.1 |
| The same payout from a wallet with its seed | 17.7–21.3 | 15.6–17.7 |

Each file has 3.2 MB. With one row, the three steps take 0.12 s together, and the files have 2 kB.

So the desk's two steps cost about what an ordinary payout does, and the signer adds about 110 µs a row. Each row takes a key agreement and two multiplications of the base point, which no check of its key can do without.
The signer also seals each row's note, and drops it. That share was not measured.

## What is left

- No coin is reserved, so only one plan can be out at a time.
- The signer reads its whole journal for each plan. That grows by 3.2 MB for each such payout, and was not timed.
