# Checking wallets from the outside

## The problem

`checks/user` passed on release 0.2.0, which refused orders and then paid them, showed balances that were too high,
and posted one event under two ids. It drove only the command line, had no partitions, and held only `spendable` after a
`sync` to an upper bound. So it gained the runs `partitions` and `shops`, and the rules in `answers.py` and `events.py`.
The rules come from the user docs, and the older runs keep their workload.

## Cutting links

| Option | Result |
|---|---|
| Pausing nodes | No partition: nothing is lost, and no two wallets see different networks. |
| UDP relays in Python | Not built. A wallet's ports are random, so a relay cannot tell whose datagram it has. |
| A namespace for each host | Not built. The driver must then reach each server and be reached by each webhook. |
| One namespace for a run, a group id for each folder, and `nft` | Chosen. Any link can be cut, in one direction too, and TCP stays. It needs root. |

## What a record can prove

The checker sees no network state, so the truth is what the recipients' last histories show. An order that nobody ever saw
paid counts as never paid, which keeps the bounds on a balance narrow although many orders end unknown. A refusal is
broken only if every request that might have paid had ended before it began. So no client gives up on a request: one
that lay unread in a socket would count as asking again.

## Wrong guesses

- **That any order at a cut-off copy would show 0.2.0 paying after a refusal.** In two runs none did. Orders placed after
  the cut never passed their first step. With 80 orders 2 ms apart and the cut among them, 4 were refused and then paid.
- **That waiting 180 s for a verdict checks progress.** The first run passed with one copy unable to pay for 75 s on a whole
  network, because the clerk in the end asked the other copy. The rule `stall` now fails any 504 after 20 s of calm.
- **That every audit's `unspent` and `destroyed` make the supply.** Since audits go on around stalled cells, one that waited 30 s in an even
  split said `incomplete`, and rightly put the rest under `unverified_value`. The rule now adds that sum, and fails an incomplete
  audit unless it exits non-zero and spent 15 s in one outage. The same record then passes. That
  rule was wrong in turn: 54 s into a split the stalled cells were listed, and an audit gave them up in 0.3 s. So an outage that is 30 s old
  excuses it too, until 20 s after its end.

## Early ids

`early-ids` is `shops` with every id minted or prepared, at the paying copy, the other or both. Some ids are asked to pay two things at once,
and two nodes return with disks 4 s old. It is a run of its own, so that `shops` keeps the workload that its seeds stand for.

## Savers

Guards let a sync skip coins that rest. The older runs could not see a fault there: their owners pay a few tokens out of 50,000, so only the largest
coin is ever spent, and that one has no guard. Savers pay each other most of what they have, one order at a time, so a balance's bounds are nearly exact.
A copy sets guards only after 17 pages of its own, and a spend of its largest coin leads it to the rest. So an *ambush* gives one copy
17 receipts and then a larger coin, and has the other pay from what it still knows.

To see whether the run can fail, we built a wallet that passes a guard without lifting it. `savers` broke `balance_above` in its first run.

The lab's liar runs on a real node's folder, so these runs have liars without a second implementation.

## A whole turnover

`shops-turnover` replaces every founder under load, and never renews the published file. It found two faults that the tests of named seeds had missed, since those stop no node:

| Fault | Cause |
|---|---|
| After a pause of the nodes, an audit gave up healthy cells | It looked its zones up again from the file's own addresses, which had all left. |
| An audit did not get in for 30 s, although the nodes ran 3 s of every 7 | Names were asked for 2 s and then left for 5, which fell in step with the pauses. |

## Codes that were too readily accepted

Any command could exit 1, any request could get 503 or no answer, and any 422 counted as a refusal. Now `balance` must exit 0, a 503 needs a fault
in the last 20 s, a lost answer needs a stop of that server, and `burnt` and `expired` are never true here.

The driver was wrong once. It drew payout amounts from 9,999 values, and `payout` has since come to refuse the same amount to the same address.
Two long runs waited in vain for such a payout. A drawn amount that the owner has used is now raised until it is new.

## What the runs found

On 0.2.0, `shops` with seed 3 broke `refused_but_paid`, `balance_above`, `balance_below`, `paid_twice`, `invoice` and
`event_id`. Its 404s and its missing `cancel` count as violations too, though it promised neither. In the new wallet they
found three faults that its own tests had missed, all with two served copies:

| Fault | Seen | Smallest case |
|---|---|---|
| One copy cannot pay for a minute | 3 of the first 7 runs of `shops` | Four payments at one copy, a restart of the other, and one more payment. No node fails. |
| An invoice or a complete balance lacks a payment that the other copy has just made final | 2 of the first 9 runs with shops | Not reduced. The window was up to 1 s. |
| A complete balance counts a credited payment as `pending` too, for good | 1 of the first 2 runs of `shops-evictions` | Not reduced. The copy was restored during a partition, while the payer was killed again and again. |

## Two stray failures

`early-ids-evictions` once got 422 from `POST /v1/payment-ids`. So much of a network of 12 was listed as stalled that 64 draws found no id outside, and that was reported as
a refused payment. Minting promises nothing, so it now gives an id anyway, whose order waits like any other.

A test's first `send` on a fresh devnet once timed out. Devnets that started together could choose the same ports, since they only probed them, and now each holds a claim while
it runs. But a taken port ends a devnet with "did not start", so that does not explain the time-out. With the claim, 600 fresh devnets, four at a time on a busy machine, all
paid at once. The cause is unknown.

## A step of the clock

`shops` once broke `event_meaning`: a copy made two `sent` events without their payees under a minute after the payments, and `named` events later. The machine's date had stepped 98 s ahead during the run, as the dates of its
invoices show. That wait of 2 minutes goes by the date, so that it outlasts a restart. Neither the rule nor the server was changed.
