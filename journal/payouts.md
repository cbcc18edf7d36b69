# Payouts: which id pays a row

**Problem.** A payout was cut into batches of 500, and each batch's id was a digest of the `--id` and *all* the rows. An id
pays once, so an identical file was safe. But one edited cell, one added row or a forgotten `--id` gave every row a new
id, and paid everybody again. The docs said so in bold, and a marker file caught it while a payout was unfinished, in that one
folder. Independent testers (models) corrected one amount, as anybody would, and paid the other rows twice.

## Options

Only the last was built. The others fail on a counterexample, so there was no trade-off to measure.

| Design | Why not |
|---|---|
| An id for each row, from `--id` and address | A transaction takes 16 ids, so 40,000 rows need 2,500 transactions and 40,000 lasting slots, against 80 slots. A wrong `--id` still pays everyone. |
| Ids from `--id` and the batch's number | An added row shifts the cuts. After a kill, batch 1 is paid and batch 0 is not, and the new batch 0 takes a row of the old batch 1. |
| Batches by a hash of the address | The number of buckets depends on the file's length, and an edited address moves to another bucket. |
| Compare with the history | The archive is written after paying. A restore after a kill sees amounts, but no addresses or ids. Two copies can also both look before either pays. |
| One slot for each `--id`, with the file's digest | Refuses an edit but cannot name the row, allows no late row, and knows nothing under another `--id`. |
| **A register: numbered pages that bind rows to ids before they are paid** | Chosen. |

A page is decided by the same Paxos as any slot, and its writer has read all earlier pages. A copy that loses a page plans
again. A row costs 28 bytes: 12 of the address's hash, the amount, 4 of the memo's hash, and its line, for messages.
40,000 rows are 10 pages, written one after another at two round trips each.

The register first had slots of its own, because a writer that loses an archive page appends the same records to the next, and here it must
first think again. But then one stalled cell stopped a wallet's payouts for good. Rather than teach a second log about holes, its pages became records in
the archive, whose writer can also be told to stop when it loses. That removed a reader, a writer and a step of `sync`, and pages after the first take one
round trip. The timings below are of the first form. If the archive has an [unread place](unread-pages.md) after the last booking, the history still gives the rows that
were paid. Only another copy's batches under way are unknown, which is just what `--ignore-unfinished` waives.

## Keeping the old ids

The first plan was readable ids, such as `payout/march/0`, and a probe of the ids that 0.2.0 would have used. But an intent that
few members accepted can come back long after a probe saw nothing ([intents.md](intents.md)). Closing the old ids would cost every
payout twice the slots for ever. So a new payout gets exactly the ids of 0.2.0, and the history looks its name up in the register.

Payouts of 0.2.0 are rebuilt from the history. Their `--id` was not kept, but the digest in their ids confirms a guess at it:
the present one, none, or last month's. If 0.2.0 was killed before it archived, and its folder is gone, only amounts are left. The same
file is then recognised by its ids. Another file is refused if it has half the amounts of such a transaction.

Checked on 7 node processes with 6,000 rows: 0.2.0 finished one payout, and was killed in two, after 3,000 and 2,000 rows.
The network was then upgraded. From the folders and from restores, an edited file, no `--id` and a mistyped one were all
refused, and the right command paid exactly the rest.

## A slip, or next month?

The same rows under a new `--id` are a mistake or next month's payroll, and nothing in the file says which.

| Rule | Fails on |
|---|---|
| Any new `--id` pays (0.2.0) | `2027-3` for `2027-03` |
| Refuse names that are close to an old one | `march` for `2027-03`; and `2027-04` is as close as any slip |
| Refuse within some days | Trusts a clock, and stops weekly pay |
| Always ask for `--again` | Breaks the documented monthly recipe, and teaches people to pass it every time |
| A number that is one higher pays | `march-v2`, the very name that someone picks for a corrected file |
| **The next calendar month pays, and all else needs `--again`** | Chosen. A slip to next month's name pays early but not twice, since that month's run finds it paid. |

Rows were first compared whole, so a memo that was corrected in every row, with a slip in the `--id`, paid everybody again. Now an address with
either its amount or its memo is enough. The address alone would refuse every bonus. A changed amount in a row with no memo still looks like one, if no other row gives the file away.

Without an `--id`, a shared address is enough to refuse: a spreadsheet that rounds on saving changes every amount at once.

## What is left

An unpaid row of an unfinished payout cannot be edited in place, since another copy may be paying its batch. Binding the
edit to the same id would be safe, but then nobody knows which version was paid until it is archived. The rows go in a new payout
with `--ignore-unfinished`, and the old payout is then refused as a repeat of the new one.

## Cost

40,000 rows on `devnet --nodes 12`, release builds, alternating, on 32 cores with a load average of 47 to 62:

| | Wall time | The command's CPU |
|---|---|---|
| 0.2.0 | 4.7, 6.5, 9.1 s | 9.8 to 11.5 s |
| With the register | 5.3, 7.6, 8.0 s | 10.8 to 11.6 s |

The load hides any difference in wall time. Each run reads the wallet's whole history and register from its disk.

## Files and formulas

Of 62 variants of a sample file, as people and spreadsheets save it, 46 gave the same rows and 16 were refused with the cause. None was
misread. One refusal was of an ordinary form, `1.2000E+04`. It stays, since that is also how 12,000.4 is shown; exponents whose
digits reach the sixth decimal are now read. Reading the code found a misread that the variants did not: a typist who leaves out
empty cells writes `ADDRESS,1,500` under `address,amount,memo`, and 1 was paid. That is now refused if any row is shorter. If none is, it
cannot be told from a memo of `500`.

Rows above the header are refused and not paid, because a title such as `From,ADDRESS,5000` looks just like one.

Quoting a memo does not stop `x;=1+1;` from becoming a formula: a spreadsheet that splits at semicolons meets our quote in
the middle of a cell, and takes it for text. So the apostrophe goes before each sign that any cut could put first.

## What a takeover refuses

A corrected file must not pay beside a row that went through unseen. The refusals say what to do, so the manual gives only the principle. These are the rules of 0.5.0, which [counting](counting-rows.md) has replaced.
A paid row is *unreported* until a run or a dry run of its payout, at any copy, has shown it as paid. Equal rows are counted: the new file may have as many as were left.

| Unless you pass `--again`, a row is also refused | If |
|---|---|
| With no memo | A payout has paid its address, and was taken over or has unreported rows. With `--ignore-unfinished`, so it is if the latest payout to that address has finished meanwhile. |
| With `--ignore-unfinished` | It shares its address, or its amount and memo, with an unreported row. |
| With `--ignore-unfinished` | It may be a paid row with another address: it has that row's amount and memo, in the latest payout with such rows, and is not the one correction of an unpaid one. |
| With `--ignore-unfinished` | Another payout stays unfinished, and the row stands for no unpaid row of its own in those that are taken over. |
