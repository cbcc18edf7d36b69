# Two heads for a payment

**The problem.** With [the settle](cost-of-the-settle.md), the wallets' logs were half of a calm payment's messages, and `send` exited later than in 0.4.0. Counting showed 52 `Accept`s where the design had 14.
A wallet that came online and paid once wrote four heads: to say that it rested after taking its turn, for the intent (to three homes, since the third was always due), for its `Ended`, and to rest again.

## Options

| Option | `Accept`s | Verdict |
|---|---|---|
| No head after the intent. `Ended` goes with the next payment | 14 | Not built. Each other copy would pay, settle and post again, a watch-only one would have no receipt, and with one home stalled the intent would stay open. |
| Put off the last two heads for a minute | [19](cost-of-the-log.md#a-first-look) in a run of 25 s | It only moves them out of the run. Most wallets pay once in a minute, or close before. |
| A last head to the third home alone | 21 | Not built. Whether a reader saw the `Ended` would depend on which two homes answered first. |
| **The head with `Ended` is the last** | 28 | Chosen. `Ended` is true whether or not it is decided, so readers use it while it is open. So is a `Received`, unless its order bears on an invoice. |

A turn that is taken ahead now has rank 0, so nobody waits for it, and it needs no head. The third home is written only while heads flow. A command sends its last head and exits.

**A wrong guess.** At first only the folder that had written a fact led without waiting for it. Another copy then took a round trip more, which `nor_one_that_has_been_silent` caught. Now any leader is shown the facts that it adopts.

## What each gained

`2646d619` against `1888a385`, alternately, three runs each on a 32-core VM, without link-time optimisation. The loads are of [the script](../experiments/the-settle/README.md), at 80 ms. No run had a violation.
The changes were measured together. Each row's figure is one that only its change bears on, but for the last three.

| Change | Figure | Before | After |
|---|---|---|---|
| Facts, early turns and the third home | `short`: `Accept`s, pages included | 51–53 | 35 |
| A certificate is fetched again if its group has changed | `short`: `Check` and `State` | 13–19 | 6 |
| A wallet with no coins takes its turn at the first hint | `chain`: median, ms (0.4.0 had 296) | 333 | 252–253 |
| A payment that must merge asks after all its coins at once, and after the merged one ahead, and logs their receipts meanwhile | `coins`: median, ms (0.4.0 had 470) | 775–776 | 610–611 |
| All | `short`: messages | 248–264 | 214–216 |
| All | `short`: node CPU, ms | 20.7–21.1 | 19.4–19.7 |
| All | `short`: p99, ms | 2,839–3,904 | 2,782–3,202 |

`change` stayed at 349–356 ms. So the heads were not Peak's tail. Its p99 was 374 to 424 ms for the first 15 s, and 2 to 3.5 s once the killed nodes restarted.

**Small coins cannot reach 0.4.0's time.** Thirty need a merge, which is a whole transaction of 3 round trips, after one to ask and before the payment's 3.

## A returning node

`a_newcomer_leaves_every_payment_under_ten_round_trips` then failed, with 10.3. A trace showed its cell paused for 6.5 round trips. The node had asked back in as soon as it had a cursor into each neighbour's log,
and copied what it had missed while the cell waited. It now first reads those logs to their end, twice if the first pass was long. The slowest payment of the six newcomers' runs fell to 8.6 round trips.
