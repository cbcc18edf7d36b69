# Testing the log on real processes

An independent tester (a model), which wrote none of the wallet, tried to refute four claims of [one log](one-log.md). It ran the unchanged programs as processes on one
machine of 32 cores. They were debug builds with optimisation, and other work kept the load average between 30 and 65, so the times are upper bounds.

## Method

`checks/copies` holds the [three runs](../checks/README.md#copies). Its rules take the payee's last history for the truth, and hold every answer against it.
To aim a stall, it derives a wallet's homes and inboxes from the view key, picks three nodes to kill, and makes wallets until one has the wanted places in their cells.
That the aim is right shows in `copies-two-homes`, where no request gets an answer. The nodes return at the end, so that the money can be counted exactly.

## One home, and two

| Run, on 32 nodes | Result |
|---|---|
| One home or none, before and after the listing: 3 runs of 8 wallets | Every cancel and invoice was answered, within 4.0 s. After the listing so was every payment and payout, both servers had each completing event, and all three copies were restored at once and went on. The first run had [find 1](#finds). |
| The inbox, the spare, or the inbox and a home: 1 run | The same, but that a restore is not `complete`, as the manual says. |
| Each pair of homes: 3 runs | Every answer was unknown, and nothing paid twice. |

## Three copies at once

Five runs of `copies-race` made 20,793 requests. They paid 3,341 ids, 34,772 rows and 310 invoices, and cancelled 1,634 ids. No rule was broken, and the slowest
cancel or invoice outside an outage took 2.7 s. The first two runs had no watch-only copy, and no rule for balances under way. These variants ran once each, and passed:

| Variant | Slowest cancel or invoice |
|---|---|
| Round trips of 40 to 120 ms | 3.6 s |
| Clocks 400 days ahead, an hour behind and 2 s ahead | 1.1 s |
| Joins, retirements, wiped and old disks, in place of liars | 2.5 s |
| A home stalls a third of the way through | 2.0 s |

Three copies that asked for 90 payments with money for 70 made exactly 70, in 6 of 6 tries. Backups of a paying server, and a payout of 30,000 rows that was killed 12 times
and restored each time, paid nothing twice.

## Telling, and a small stall

With the inbox's 7 nodes paused for 6 s, 16 of 16 sends succeeded only after the pause, and the recipient then had the money. Four sends that timed out after paying were
told by the next `send` of an older backup.

One server paid 100 tiny amounts a second on 100 nodes, and 3 neighbours were killed, which stalled 3.1 to 3.5% of the space. In six runs **6.9, 4.9, 0.7, 83.7, 5.4 and 3.4%** of
the balance stayed frozen or pending. 0.4.0 had 21, 80 and 95%.

The outlier is most likely money at rest. All coins of a [rung](coins-beside-a-stall.md) have one parent, and freeze together if that is in the cell. As a control,
48 wallets paid 15 times a second beside stalls of 6 and 9%. Half of them stopped just before the kill:

| Wallets | Mean share tied up | Over 95% |
|---|---|---|
| Went on paying | 17% | 2 of 24 |
| Had stopped | 30% | 6 of 24 |

So paying added nothing that this could measure, but cutting a coin does not spread its risk.

## Ten coins and 100,000

A server received 100,000 coins in 80 s, and a trickle of payments kept it from merging. Each figure is the median of 9, with the datagrams that the wallet sent.

| | 10 coins | 100,000 coins |
|---|---|---|
| A server's `complete` balance | 10 ms, 19 | 25 ms, 20 |
| `balance` | 41 ms, 20 | 86 ms, 20 |
| `sync` | 48 ms, 20 | 661 ms, 4,155 |

The balance asks the same of the network. **The sync does not:** it merges 1,024 coins each time, and took about 100 runs to be back at 20 datagrams.

## Finds

| | What happened | Cause | Fix |
|---|---|---|---|
| 1 | Beside a payment that waits for a stalled cell, `sync` and `restore` only advised to sync again. | Such a payment also counts as unfinished, which was tested first. | They name it. `copies-one-home` requires that. |
| 2 | Two copies lost 40% of their datagrams each way. A healthy third waited 11, 11, 22 and 25 s for its turn, in four runs. Beside one such copy it waited 2.8 s, and at 20% loss 2.1 s. | A copy's rank grew until it had written, so the two outranked it for ever. | A copy that has wasted its 3 terms waits anew. The longest waits are now 3.9, 5.6 and 5.9 s: 3 s for each such copy, so still over 5 s with two. That is [fixed since](waits-for-a-turn.md). |

## Cancels and upgrades

Another independent tester (a model) later tried cancels beside stalls, and wallets that real releases had left. It showed the first three on processes. The others were its leads.

| What happened | Cause | Fix |
|---|---|---|
| A cell stalled during a payout. `cancel` said that its batch had paid, while the payee had nothing (3 of 3 runs). | A single payment's cancel waited for the spends, but a batch's only for 5 s. | Both use one wait. |
| A standby started once an upgraded shop of 0.2.0 said `complete`, and completed 20 of 20 old invoices under new ids (3 of 3, with 5,000 invoices or more). | The status did not wait for the log to get what only the books had. | It does. |
| A server of 0.3.0 completed an invoice, and stopped before it archived the payment. Rebuilt books completed it under a new id (24 of 24). | Only pages counted as an invoice's past. | The import also logs such sales, before it ends. |
| A cancel of a burnt payment said "paid". | It took the end of the transaction for success. | It looks at how that ended. |
| A payout with `--waive-old-records` was refused, and told to pass that option. | The waiver came before the sync that found the lost plan. | The run waives again before it books. |
| `payout --status` finished a send that 0.2.0 had left. That was already past cancelling. | Asking for a paid batch's receipt wakes the wallet, and the guard saw only stored orders, which 0.2.0 lacks. | The guard sees all that is under way. |

The third had three possible fixes:

| Option | Result |
|---|---|
| Complete every invoice of 0.3.0 by its payment, in the log's order | Not built. Their later sales would wait for the log, and at a watch-only server for a copy with the seed. |
| Log what the upgraded store had credited | Built. Alone it fails if the folder is lost, or if a standby is upgraded first. |
| Log each note that is still in the inbox and already settled | Built too. That release cleared a note only after archiving it, so any copy can tell. A sync now imports before it settles. |

If a sale of 0.5.0 is taken for an old one all the same, its own `received` event completes the invoice, and no shop delivers twice on that id.

That still missed a sale if the first copy to import lacked the store, and a stalled cell hid the note, its key or the page with its terms. A test showed each.

| Option | Result |
|---|---|
| End no import beside such a cell | Not built. The wallet could not pay. |
| Take a note with a hidden key for a sale | Not built. Anyone can write a note, so an invoice could complete unpaid. |
| Log what was hidden, hold back the invoices that it bears on, and look again | Built. A payment that is collected meanwhile would look like a sale, so it is first logged as unsold. |

Beside a gap, a note whose terms are unknown is logged too, and counts only if they prove to be those of 0.3.0.
The cost: while an inbox that was stalled at the import stays so, no open invoice of 0.3.0 completes.

## Left open

- Beside another copy's payout of 30,000 rows to one address, killed again and again, a server's payments took up to 4.7, 8.0 and 10.2 s in three runs. [A later trace](waits-for-a-turn.md#beside-a-killed-payout) found that little of such a wait is for the turn.
- The lab's liar processes do not play `Tactic::Replay`, so only simulated nodes have replayed old heads.
