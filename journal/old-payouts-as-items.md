# The payouts of earlier releases, as items

## The problem

Releases up to 0.6.0 paid a row under its batch's id, and the id paid once. An item is paid under a new id, so the old one no longer protects it.
The fold must therefore know for certain, at every copy alike, whether each old batch has paid. Three things stand in the way:

- Releases 0.3.0 and 0.4.0 booked a batch in a page, but paid it in a slot of its own. The slot may lie in a stalled cell.
- A page with bookings may be read only after the fence.
- Releases 0.1.0 and 0.2.0 booked nothing, and did not record the `--id`.

## The choice

| Case | Rule |
|---|---|
| The log has not seen a batch's slot | The batch keeps its items, as if committed. No record can pay or drop them. The importer's record of the slot makes them paid or unpaid. |
| A page comes late | Its bookings are adopted then, and the payout's version rises. |
| A file of 0.2.0 is run again | The run logs the bookings that that release never made, and the fold adopts them like any. |
| Nobody runs that file | The guard sees its paid rows from the history, under a guessed name. They are no items. |

## Options that lost

| Option | Why |
|---|---|
| Adopt an unseen batch as unpaid, and have each run look at the slots first | The promise would rest on every run, amendment and `cancel --for-good` remembering to look. |
| Tie a file of 0.2.0 to its batches in the `Change`, as the design had it | The guard would judge the paid rows as new ones, and refuse March's own repeat once April is paid. It also needs a second way to say that a slot is silent. |
| Make items of all that 0.2.0 paid, at the fence | Their names are guesses from the id in hand, and a store of 0.5.0 has filed payments there that a restore does not. Copies would number payouts differently. |
| Read the terms of unpaid rows from the orders that wait in a folder | Only one folder has them, and only for 16 batches. |

## Wrong guesses

- **A cancel of an unbooked id can be dated at the beginning of time.** Any earlier `send` to a row's address then refused the run, which a test of 0.2.0 showed. This release dates the cancels that it folds. Those that 0.6.0 had folded stay undated, and cost an `--again`.
- **A waiting batch of 0.2.0 ends by itself after the fence.** It waited for the wallet to wake, and meanwhile the guard counted it as paid. A run now ends it first.
- **Only runs need the slots.** On the real 0.4.0, `payouts` listed 7,500 unpaid rows as committed. It now asks too.
- **An old payout's birth is a date.** It only orders payouts. Compared with the history it came after every single payment, so a monthly request that was sent after February's payout passed for February's, and March paid it again. Reading found this before any release.
- **A cancel from before the fence needs no version.** Two cancels then had one name in the API, so a late request that followed the first paid after the second. A test of the shop found it.

## What it costs

A seed from before 0.5.0 looks at one old slot for each 500 rows of each new payout, as it did before paying a batch, and logs each answer.
A copy that has not had those answers lists the rows as committed. The first run of an old payout needs its whole file.

## On the real programs

Each release founded 7 nodes, paid 3 rows as February, and was killed 1.5 s into 9,500 rows for March. This release then took over the folder and, but for 0.6.0, the nodes.
It refused the file under another id, finished March, and repeated it from the seed words alone. One run each:

| Release | Paid before | Paid now | The payee has |
|---|---|---|---|
| 0.1.0 | 7,000 | 2,500 | 9,503 |
| 0.2.0 | 3,000 | 6,500 | 9,503 |
| 0.3.0 | 3,000 | 6,500 | 9,503 |
| 0.4.0 | 2,000 | 7,500 | 9,503 |
| 0.5.0 | 3,000 | 6,500 | 9,503 |
| 0.6.0 | 2,000 | 7,500 | 9,503 |

For 0.5.0 and 0.6.0, a copy of the folder ran the same file under its old program, beside the new run. It paid nothing, and asked to be upgraded.

The recordings `0.5.0-payouts` and `0.6.0-payouts` need a run that is killed between its booking and its first intent. A kill at a send came too late whenever the script waited for the batch to show in `history`.
A kill at a flush is in time for 0.6.0, and for 0.5.0 was in one of eight tries.
