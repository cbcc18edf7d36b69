# Payouts as objects

**The problem.** Up to 0.6.0 a correction was a second payout, a *takeover*, so the wallet had to guess which rows were the same. Takeovers paid twice in four releases
running, and each patch made new bugs: nine were open. A large booking also [never got through a slow link](bugs/large-payout-never-books-on-a-slow-link.md).

## What was chosen

A correction changes the payout itself. The log holds each row as an item, and [seven rules of the fold](../docs/log.md#payouts) keep an item from paying twice.
The guesses that remain are in `crates/payout-rules`, and only refuse. The design was modelled and reviewed first, and its first draft paid twice in six ways that 0.6.0 refuses.

| Question | Choice | The option that lost |
|---|---|---|
| How does an intent name items? | By its order's id, which holds the payout, its version and a range. Receipts, the history, spending limits and the dispatcher work as for any id | A new kind of intent with a list of items. It could skip a row without cutting its batch, but needs a second way through all of those. Ranges share a transaction anyway |
| Does an intent repeat its rows? | No, the fold fills them in. So it cannot pay other terms than its items have | 40 KB for each batch, which takes 3.4 s at 2 Mbit/s (computed) |
| Does a folder store batches? | No. Only a run proposes them, and 0.6.0's waiting ones are deleted | Stored orders. They paid with no check at any later command, and needed holds and refusals of their own |
| Does the fold tell committed from paid? | No. No rule needs it, and a receipt says which | A fourth state, written for each row at each `Ended` |
| Which of a transaction's ends counts? | The first | Any burn. A late one must not free items that are paid |
| Does a restored folder ask before the fence? | No, like any folder that this release made | Asking. Nothing in a log shows which release its copies run, so each restore of a new wallet would be asked too. The price: a payout from a restored folder stops a copy that still runs 0.6.0 |
| May `send` pay a request that an unpaid row has? | No: drop the row first | Stopping the row, as 0.6.0 did. Only the folder that had run the file knew to |

## Where the design was wrong

- **Pacing the rows was not enough.** A payment waited 2.4 s beside their upload, and 101 s beside the notes that followed.
- **"A request needs `--again` if a single payment was the last to pay it"** refused February's rent after January's was sent by hand and left out of its file. The treasurers' test found it at its first seed. As in 0.6.0, what was sent before last month's payout began is excused.
- **A request that was dropped and sent came back as a bare row** under a new id, which 0.6.0 refused. The guard now remembers dropped requests.

## Pacing

The longest wait of a payment that a server makes every few seconds, beside a payout behind 2 Mbit/s. Each figure is of one simulated run, on 7 nodes 80 ms away.

| Step | Rows | Beside the upload | Beside the payments |
|---|---|---|---|
| Records of 16 KiB, about a second's worth under way | 4,000 | 2.4 s | 101 s |
| Notes wait while the client has a queue | 4,000 | 2.4 s | 99 s |
| In place of that, notes and batches are paced by how long a note takes | 4,000 | 2.4 s | 3.8 s |
| The same | 40,000 | 5.5 s | 4.0 s |
| The upload pauses while a payment is under way | 40,000 | 1.6 s | 5.6 s |
| On a narrow link only two notes go beside a payment, and a batch gets longer before the next begins | 40,000 | 1.6 s | 3.0 s |

The client's queue was no signal: the window of notes grew to its most all the same. Only the full size showed the last two faults.
The last run took 2,044 s and sent 576 MB, with 538 other payments. The one before took 1,978 s. To repeat it:

    SLOW_PAYOUT_ROWS=0..40000 cargo test -p thistle-wallet --test wallet a_large_payout_is_paid -- --show-output

A real server behind 2 Mbit/s paid 4,000 rows in 202 s, and none of 53 payments beside them waited over 2.2 s. That was one run.

## What it costs

- **There is more code, not less.** The design expected 2,200 lines for 3,900. Without tests there are about 5,300: 2,600 in the wallet, 1,500 of rules, and the rest to read earlier releases' payouts.
- Three months of 10,000 rows took the command 5.5, 8.8 and 13.6 s of CPU in a development build, and 4.9, 9.3 and 16.8 s in release 0.6.0. That is one run each on a very busy machine, so it shows only that they are alike.
- The fence stops every copy that runs 0.5.0 or 0.6.0.
- A run begins with one batch and 32 notes, and doubles the notes in each round trip. It began with 16 and 1,024.
- A store keeps each row twice, as the log brought it and as an item.
- In a fenced wallet each single payment costs three more writes to the store.
- A check of a held payout, or of one with requests, reads the whole history.
