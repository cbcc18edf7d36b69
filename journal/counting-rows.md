# Payouts count rows, and do not match them

**Problem.** A row has no identity but its three cells. Releases 0.3.0 to 0.5.0 each guessed which old row a changed one had been, by some pair
of cells. Each time a tester (a model) changed another pair, and was paid twice.

| Option | Why not |
|---|---|
| Match by more cells | It moves the guess. A deposit request changes two cells, and a line pasted wrongly all three. |
| A takeover has at most as many rows as it closes | Correct a row that was paid unseen, and drop an unpaid one. |
| Refuse every takeover that closes nothing | Scripts pass the option in every run, in case an earlier one was killed. |
| A column that names each row | Old bookings and users' sheets have none. |
| **Count whole rows** | Chosen. |

Under one `--id`, no row is added while a booked one is missing. A takeover may always pay copies of the rows that it closes. A paid row is *unreported*
until a run or a dry run of its payout has shown it so. Without `--again`, any other row is refused:

| If the takeover | And |
|---|---|
| Closes rows | It has more or fewer than it closes, or a payout that shares a cell with it has unreported rows. |
| Closes none | Any payout is unfinished or has unreported rows, or has paid one of its amounts or memos, or after a cancel one of its addresses. It pays without the option. |

Months that it follows do not count, so April's payout may end a cancelled March. It follows the months that the ended payouts followed.
The rules for a repeated address stay as they were.

The property test gives each row a hidden identity, and has a treasurer edit, drop and kill at random. It fails on 0.5.0.
Counts miss a paid row [in the place of a dropped one](bugs/takeover-swaps-a-paid-row-for-a-dropped-one.md), so beside paid rows they are kept by recipient.
