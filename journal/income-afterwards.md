# Income is put in order afterwards

In 0.6.0 a wallet that was paid and paid in turn listed its inboxes before each order, so that other copies could add up one moment.
That made every wait of over 800 ms in a rush with cores to spare: a cheat's unpaid note held an order for 2 s.

## What a reader needs

A sum is of one moment if it has all income that ended before any of its payments began, and the other way round. No reader can
tell that alone while both keep changing. The payer can, since it knows when its own payments end, and it can do so after the fact.

| Option | Result |
|---|---|
| List before each order (0.6.0) | 5 round trips for 3, and up to 2 s. Its flag was also up to 2 s old |
| Drop the wait and the flag | A trial. Other copies stayed incomplete under ceaseless trade |
| Log the income afterwards, with a mark that says which intents it precedes | Not built. A reader would have to work out its balance as of an earlier entry, and leave out income that followed later intents |
| A reader takes the turn, which stops the spending | Not built. Orders would wait again, and a view key cannot do it |
| Order by dates | Not built. A slow clock would make a balance too high |
| **The payer logs the sum of a moment** | Chosen. It rides in the next intent, 49 bytes at most 2.5 times a second, where 0.6.0 does not look |

The sum comes with the number of entries that the payer had folded. A reader that saw fewer after its question knows that the moment came later. That needs no clock.
A view key that knows of a coin which other software spent takes no such sum, until the log has that loss.

## What each part gains

In virtual time, by the tests in `busy_copies.rs`:

| Change | Before | After |
|---|---|---|
| No order waits | 5 round trips, and 2 s more beside a silent inbox | 3 in both cases |
| A round does not wait for its notes' credits | Not counted apart | Beside ceaseless commands, 22 and 30 of 40 looks were complete, but only 12 and 3 of 40 syncs, with up to 24 rounds. [That bug](bugs/ceaseless-commands-keep-a-copy-incomplete.md) stays open |
| The sum in the intent | Eight chains of trade leave a reader no gap | Every answer is complete |

On 100 real nodes at 80 ms and 400 payments a second, three runs of each in turn, with no violation. `experiments/income/rush.py` plays it, here with seed 4711.
In the rush, the busiest shop also makes a tenth of the payments, and cheats send it notes. "After" also has [the cheaper opening](a-short-visit.md), which is what calm gains by.

| ms | Before | After |
|---|---|---|
| Calm, p99 | 447 to 448 | 358 to 369 |
| Rush, p99 | 696 to 744 | 356 to 362 |
| Rush, p99.9 | 755 to 1,189 | 463 to 490 |

The median is 270, so the p99 is still one round trip above it. We did not trace that.

## Wrong guesses

- A reader first compared the sum with its *last* reading. It then had to wait for a new one after all its other checks, and a far copy was complete 8 times of 20. The first reading since the question is enough.
- A note that one round had listed counted as news in the next, when its attempt began. Syncs beside ceaseless commands were then complete 6 times and once of 40.
- The payer first looked when an order was made. Its sums were true, but nearly all were of the instant before it paid. It now looks once an intent is decided.
- A far copy's readings often took two round trips, and we blamed the leader's choice of homes. They were fetching pages, which quicker trade fills sooner. A look now skips one reading that the moment makes needless.

## The price

- A balance at the paying server takes two round trips more, since its own intents no longer say that they follow their income.
- A listing cannot place a note that is heard after the server's next proposal. We first judged those by the time of their pushes, and [sums were both too low and too high](testing-income-after-0.6.0.md).
  Such a round is now dropped, and after several the server holds new payments back for one listing. The figures above are from before that.
- A copy that runs 0.6.0 can be incomplete beside a newer server's ceaseless trade. It gives no wrong answer.
