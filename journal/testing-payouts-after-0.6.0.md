# Testing payouts as objects

An independent tester (a model) worked as a careless treasurer on the real programs, through the command and the API. The library was only used through the server.

## What broke

All three are fixed.

- [A bare row and a send of its request both paid](bugs/request-of-a-bare-row-is-sent-and-paid-again.md). Release 0.6.0 paid once.
- [A token with a limit of 100 paid 345](bugs/payout-beside-a-stalled-cell-passes-a-daily-limit.md) beside a stalled cell. With the fix it paid 78 of its first 90, and was then refused.
- [Some listings were no valid files](bugs/listing-with-a-requests-odd-memo-is-refused.md).

## What held

**Storms.** Two servers and two folders of one wallet raced runs, holds, amendments, cancels, endings, new ids and sends of requests. Meanwhile commands, servers and nodes were killed, commands and servers paused, and folders replaced by old backups or restored from the words. Every request and answer was recorded, and compared with a fresh restore's history:

- no address was paid twice;
- every row that an exit 0, a 200 or a listing called paid was paid;
- nothing was paid against a cancel, an ending or the last amendment;
- every payout that was left could be finished by its id.

| Seed | Program | Payouts | Payments | Faults | Violations |
|---|---|---|---|---|---|
| 1 | Before the fixes. A slip in the script skipped its corrections from listings | 60 | 3,938 | 56 | 0 |
| 2 | Before the fixes | 73 | 4,757 | 71 | 0 |
| 3 | After them | 135 | 10,426 | 109 | 0 |

**By hand.** A run that was paused in its upload, and woke after a cancel, an ending or another file under its id, paid nothing. Expiry, equal rows, too little money, an old `after_refusal`, watch-only copies and proofs did as the docs say. Rows that were skipped beside a stalled cell were paid once after it reopened.

**Files.** Of 61 dialects and damaged forms of one file, 29 were refused with a cause. The only different result was a memo with decomposed accents, which was kept as written.

**Behind 2 Mbit/s,** with distinct addresses, a command was killed in its upload and a server went on.

| Rows | Sent at the kill | Sent until booked | Outcome |
|---|---|---|---|
| 10,000 | 10 MB | About 20 MB | Each paid once, after 464 s |
| 40,000 | 25 MB | About 80 MB | All paid, after 1,866 s |

Both sent 2 kB a row until they were booked, so neither began again. A single payment every 8 s waited 0.7 s in the median. The longest wait was 6.0 s, once, and so over the 5 s that are promised. That was in a third run of 40,000 rows, whose nodes shared a disk with other heavy work at a load of 330, just after the server's start. No other wait was over 3.6 s.

## What is left

- **A scattered amendment makes a slow run.** A batch has only items that follow each other. With half of 4,000 rows changed at random, paying took 44 s in place of 6. Each row was paid once.
- With no file, a payout that was ended exits 0, even with no row paid. The docs now say so.
- A plain `send` beside an equal bare row pays both, as in 0.6.0.
- Burns were not tried on the real programs. Only `a_burnt_batch_makes_its_rows_unpaid_and_holds_the_payout` and a test of the fold have one.

Another tester reviewed the changed tests.
