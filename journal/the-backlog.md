# Income waits in a backlog

**The problem.** A copy's entries kept the order of their calls, so an invoice or a payment waited for all unlogged income. Two copies of a shop made that [much worse](bugs/two-busy-copies-make-no-invoice.md).

**The limit.** A caller's entry needs one round trip, or two behind pages that are under way. Each sale needs one entry, and a standby needs no turn at all.

## Options

| Option | Verdict |
|---|---|
| Ask the store again at each proposal whether a sale is logged | A read more for each sale. The fold now ends the waiting entry instead, by a map that is needed anyway |
| Let attachments pass all chores, as in the first trial | Wrong. Terms that pass an earlier payment to their invoice change which event completes it, so a server's two lists would disagree |
| Let an intent pass all chores | Wrong. Another copy would fold the spend of a coin that it lacks |
| Longer turns for pages | They broke a test of the log in that trial, and make the other copy's invoices wait |
| Pages that outlive a lost turn | A page holds a digest of all before it. One entry for many sales would do, but 0.7.0 could not read it |
| Feed the log a fixed number of chores | 6,000 sales a second need about 2,000 under way, which take 25 s at a gateway's rate |
| **A second line in the outbox, taken as the window of pages has room** | Built. That window already follows the link's delay |

[The manual](../docs/log.md#the-backlog) has the rules. Only the writer's order changes, so copies of 0.7.0 fold the same.

## What it gains

The script `two-busy-copies-make-no-invoice` and its control pass. This is `thistle-lab shop --standby --rate 500 --seconds 12 --pays 5 --payers 2 --nodes 8 --rtt-ms 80`, on 4 cores of a shared machine, with stores in memory.
Each cell has the p50 and p99 of one run, in ms. The later builds have other changes too. **6,000 sales a second were not run here.**

| Build | Making an invoice | The shop's own payments |
|---|---|---|
| `36c316fd` | 581, 1,491; 638, 1,476; 624, 1,493 | 767, 1,767; 762, 1,756; 783, 1,680 |
| With the backlog | 546, 1,459; 540, 1,397 | 596, 1,689; not noted |
| And a standby logs nothing for terms that it has just read | 662, 1,321; 262, 391; 270, 407 | 868, 1,492; 315, 443; 340, 499 |

In the slow run of the last row, the payers' own step was slow too, and a build ran beside it.

## Wrong guesses

- The wallet's tests showed no bid by a standby, but a served one still took the turn. It meets most payments before their terms, and then waited for all its chores to be logged, although its next reading had brought those terms.
- Skipping logged sales is not enough for a standby. It still took the turn for each batch, to learn that every home has the payments before it clears their notes.
- Leaving those notes to the copy that logged them fails when both take turns: each may finish a batch by the other's entries. So a copy keeps the last 65,536 until it leads or the log is quiet.
- A sync's merges first passed its income too. At 1 Mbit/s with 3% loss it then sent 48.8 to 52.8 MB in four worlds, against 46.3 to 48.6 without, since spends were resent behind pages. A command's merges now pass nothing.
