# A busy wallet

## The problem

One served payer, and one served shop with an invoice for each payment, should each hold 3,000 payments a second at round trips of 80 ms. Release 0.4.0 was measured at 1,090, and at 210 to 360.

The old benchmark had 256 callers, which at 80 ms bound its own result. `thistle-lab shop` now offers an open load to the product's own servers, checks every amount, and asks each for its balance every second.
Before the changes below, a payment at 500 a second cost the shop 1,306 µs and the payer 594. Ten seconds at 3,000 had not ended after two minutes, and 942 new invoices had the status `unknown`.

## The roofline

These are estimates, for one sale at a shop whose payer shares transactions.

| Work | µs |
|---|---|
| Open the note: a Diffie-Hellman and a tweak | 50 |
| Receive and hash 7 copies of it | 20 |
| Seal and send about 550 bytes of log to 21 members | 30 |
| About 35 reads and 20 writes of the store | 65 |
| One HTTP request, and two events | 50 |

That is about 215 µs. The shop takes three times as much in all, and about 280 on its one thread. Its link needs about 190 Mbit/s in and 280 out.

## The bottleneck, in the order in which it moved

| It was | How that showed | Change |
|---|---|---|
| Every waiting invoice woke at every event, and read the store | About a fifth of the shop's samples | Each has its own notification. One look lists the memos of the notes that it leaves open |
| The paid key was derived three more times | 9% | The record holds it, in place of the payer's key, which its origin has |
| 768 connections | At half a second each, that is 1,500 a second | 3,520 |
| 128 requests to one group | One payer to one shop stayed at 1,010 to 1,070, with a third of its thread busy | 512 for notes and slots |
| Futures of 34 to 68 KB | Each carried room for the import of an old wallet, and a timeout doubled it | Rare branches are boxed. With the same build's other changes, the shop went from 747 µs to 590 and from 320 MiB to 203 |
| The client's 4 MiB of large requests | By arithmetic, six pages under way | [One window](streams-and-one-window.md) |
| An async lock around a set of invoices | It was handed on through the wallet's queue of tasks | A plain lock: from 1,650 to 2,120 a second, on 7 busy cores |
| The inbox's members merged every note into their trees | Five minutes ended 15 s behind, at 2,856 a second, and node CPU had doubled | A journal with many deletions grows to 16 MB, so most notes die there. On a busy machine that about halved what they wrote for a payment |

## The result

`shop --rate 3000 --seconds 300 --nodes 40 --rtt-ms 80`, once, on 32 idle cores at `6b8165b3`. All 900,000 payments were right, and all 600 balances `complete`. The last was answered 3.6 s after the load's end, which makes 2,965 a second.

| From the order until the shop's event, ms | First tenth | Fourth | Seventh | Ninth | Last |
|---|---|---|---|---|---|
| Median | 900 | 1,000 | 961 | 1,403 | 2,416 |
| p99 | 1,247 | 1,439 | 1,519 | 1,904 | 3,488 |

**So the goal of no decay is missed.** No invoice took over 1.3 s, so the wait is on the payer's side. Node CPU for a payment was 1,574 µs, against 770 in a short run, which points to the nodes' stores again. That is not traced.

### Each change alone

`experiments/busy-wallet/switches.patch` takes one out. These are single runs of 8 s, three at once, so differences under 300 ms are noise.

| Without | Billed: median, ms | Paid too | Verdict |
|---|---|---|---|
| Nothing | 379 | 1,126 | |
| The window of 512 | 306 | 6,479 | Needed: 1,220 a second without it |
| Helper threads | 708 | 1,570 | A gain, for 9% more of the shop's CPU |
| Listing in parts | 814 | 1,403 | A gain |
| Syncs beside the wallet | 363 | 937 | None shown on this quick disk |
| Pages beside one that waits for its links | 342 | 824 | None shown |
| The look's list of memos; 40 ms between clearances; coins ranked in memory | 349; 349; 368 | 878; 938; 1,052 | None shown in so short a run |

## Wrong guesses

- **That one thread was the limit.** The 1,090 matches the window of 128 requests. With the disk and the curve arithmetic on other threads, the rate was still 1,010.
- **That the log's every 8th page was.** It stopped all cutting until the 7 before it were stored. Ending that gave 1,650 a second, where two runs before had 1,400 and 1,830: the lock was in front of it.

## Not done

A payer still builds its transactions on its own thread, which is 11% of that. The allocator and copies are over a fifth of both threads, and the digest of each long message is 4% of the shop's.
The shop's merging thread was 85% busy after five minutes, so a much longer run may find that next. A shop with 3,000 different payers a second was not run, since their nodes need more than one machine. Sixteen payers were, for 10 s.

## Other jobs

`experiments/job-sizes/measure.py`, on a devnet of 12 nodes with 7 busy cores. These are single runs, in seconds of CPU, of which about 0.15 unlock the wallet.

| Payments | 2,000 | 20,000 | 200,000 | MiB at 200,000 |
|---|---|---|---|---|
| Payouts of up to 100,000 rows, all to one shop | 0.55 | 4.5 | 72 | 211 |
| The payer's restore | 0.37 | 2.3 | 23 | 116 |
| The shop's restore | 0.66 | 1.5 | 9.4 | 165 |
| `history` | 0.14 | 0.34 | 0.98 | 79 |
| An idle `sync` | 0.19 | 0.23 | 0.27 | 81 |
| `verify` | 0.49 | 1.2 | 15 | 285 |
| `audit` | 0.11 | 0.14 | 0.84 | 44 |
| A join | 0.23 | 0.27 | 0.29 | 79 |

The worst gap was `verify`. Each coin read its paying transaction anew, so the bytes grew with the coins times that width. It took 21 s for 2,000 coins, and was stopped after four minutes for 20,000.
Those now take 0.5 and 1.8 s. The largest payout costs 60% more for each row, perhaps in the tolls of an inbox that fills. That was not traced, and a million payments were not run.
