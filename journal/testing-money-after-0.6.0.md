# Testing sweeps, statements, exit codes and the rescue after 0.6.0

By an independent tester (a model).

## Found and fixed

| Fault | How it showed | Now |
|---|---|---|
| Two equal payments with `unless_twin` were both paid | A test of the shop failed once under load. The first had its receipt, and its entry was not on disk yet, so the look skipped it. That was so before the index too. | The look takes every entry. |
| A rescue could have a coin sign twice | The words took back an intent, and died as their sweep reached one slow member. The folder knew the intent to be decided, heard 5 denials, and signed it. | Finishing an unsigned intent needs all 7 denials, as taking it back does. So a silent member withholds it. |
| Calls for all above `keep` overlapped | Three at one server, with 900 tokens and a `keep` of 700, left 500. | They and the server's own sweep take turns. |
| A server could sweep a payout's money | By reading: it summed the unpaid rows before it read the log. The library's `sweep` left them nothing. | It sums them afterwards, and reads no finished payout's rows. |
| A `complete` statement could change later | A watcher beside a decided, unfinished payment closed at 900, and had 600. | A period with such a payment is not `complete`. |
| `rescue` exited 1 with coins on their way | By reading. | It exits 3. |
| The simulator's new excuse outlived its reason | By reading: it held even once all honest members had ruled a word out, or had to mark its settle. | It holds for neither. |

CI runs the 300 seeds of 0.6.0 with no ban, so its sieges are as hard as they were.

## Held

- Two sweeping servers were killed every 2 s, while 2 or 5 of 9 nodes were paused, income came, and a third copy made 214 payments and 71 payouts of 300 rows, two thirds of them with a time-out of 1 s or less.
  Nothing was paid twice, all that exited 0 was paid, no payout lacked money, and every copy's closing balance was its balance.
  The 30 sweeps left at least 497 of 500, with payments of 1 and 3 under way beside them. A first run, before the fixes, is alike, but its script had nearly all payouts refused as repeats.
- The history was summed after each sync of the 560 tests of the wallet, and differed from a complete balance in 11. Four have pending income, and three an unfinished payment. In four a made-up old store lists change as income.
- `submit`, `send` and `move-to` exit 3 in an outage. `move-to` passes over cancelled ids. A dated `history` wakes no waiting payment. A limited token cannot sweep above its limit.
- A copy of 0.6.0 syncs, pays and serves beside contacts and sweeps. Its folder gets the index of twins.
- With 60,000 entries on a busy machine, two balances alone take 0.5 s, a search 0.7 s, and the whole CSV 2 s.

## Left

- A rescue sweeps a coin with no known intent on 5 denials. A slow member was enough for a burn. That was [narrowed later](bugs/rescue-burns-a-spend-of-a-silent-member.md).
- A cancelled payout exits 1 even if rows are `unknown`, since a repeat would reopen it.
- `history` and `prove` say "no such path" while a server of 0.6.0 holds the folder.
- Not tried: statements of real folders from before 0.6.0, the page, and new scripts for crowds or for a watch-only server's wait. Those two were only read.
