# The blind spots of `checks/user`

## The problem

Every run of `checks/run --long` passed on release 0.3.0, in which independent testers (models) then showed 98 failures. Most needed no
rare fault. They needed a request that the random users never made, or three steps in an order that chance seldom gives.

## The choice

| Option | Result |
|---|---|
| More moves for the random users | Not taken. In a crowd a cancel may always be too late, and a balance has wide bounds, so a wrong answer is often an allowed one. |
| Keeping the testers' scripts | Not taken. Each has its own harness and its own verdict, and judges one answer. |
| Drills: short stories with wallets of their own, on a shared fleet | Chosen. They only act. All rules judge their record, and their money is counted in the end. |

## What catches 0.3.0

A developer (a model) who wrote none of the fixes ran each on the programs of 0.3.0 and of 0.4.0. On 0.4.0 none of these gave a violation, but see [below](#what-they-found-in-040).

| Drill or run | Rule | On 0.3.0 |
|---|---|---|
| `waiting_orders` | `cancel_pays` | Caught in 2 of 2 runs: `cancel` paid other waiting orders. |
| `forgotten_cancel` | `cancel_pays` | 2 of 2: all 4 orders were paid after the restart. |
| `late_requests` | `cancel_pays`, `refused_but_paid` | 2 of 2: 3 or 4 of 4 cancelled orders were paid, and so was the refused one. |
| `stale_refusal` | `refused_but_paid` | 2 of 2: paid after a `GET` said 422. |
| `sweeps` | `paid_twice`, `untold` | In the one run that was examined, 7 of 20 were paid twice. |
| `retyped` | `paid_twice` | In that run, 2 of 4. |
| `repeats` | `paid_twice` | **Not caught.** The known bug needs a kill within microseconds, or a failing disk. |
| `fresh_addresses` | `balance_below`, `invoice` | **Not caught**, in 9 runs. See below. |
| `failover` | `delivery` | 1 of 2: 3 of 6 invoices were never delivered. |
| `lost_books` | `delivery`, `event_meaning` | 2 of 2: the idle copy completed none of 6, and rebuilt books changed their events. |
| `withdrawals` | `event_meaning` | 2 of 2: 13 and 17 `sent` events named no payment. |
| A customer's account, in `failover` | `delivery` | **Not caught.** The known bug needs an archive that takes 30 s to read. |
| `proofs` | `denial` | 1 of 1: 12 denials in 20 s. |
| `proofs-lone-member` | `denial` | 2 of 2 for the proof. 1 of 1 for the audit, which was content with 2 of 4 spends. |
| `equal-rows` | `paid_twice` | 3 of 4: 1,000 rows twice. |
| | `row_unpaid` | 2 of 2: 100 rows never paid, with exit 0. |
| `paused-payout` | `paid_twice` | 1 of 1: 2,000 rows twice. |
| `first-disks` | `balance_below`, `honest_burn` | 1 of 1: a complete balance lacked a final payment, and its coin was spent again. |
| `dead-cell` | `swallowed` | 1 of 1: 2 payments. How many depends on the cell that is drawn. |
| `shops-lossy-liars` | `progress`, `event_meaning`, `refused_but_paid` | 1 of 1: 4 proofs of paid orders got 400. |
| `shops-power-cuts` | `event_meaning`, `refused_but_paid` | 1 of 1, but **not for its power cuts**: those are bugs of the wallet. |
| Any run with payouts | `takeover`, `late_takeover` | **Cannot catch it**, since 0.3.0 has neither refusal. `checks/tests` shows that the rules bite. |

## Two refusals that were taken on trust

Since 0.4.0 a takeover is final, and a row that may correct one which a takeover found paid needs `--again`. The checker's users were first
taught to get past both whenever the message appeared, so a false refusal would have gone unseen. The rules `takeover` and `late_takeover` now ask the record for the cause:
another payout of that owner, with `--ignore-unfinished` and a like row, while the blamed one was unfinished. A payout that is called taken over
must have paid nothing, and `--again` is added only if no row was refused for anything else.

## What they found in 0.4.0

- **`late_takeover`, in `savers-stalls`.** A folder with a waiting order and `--ignore-unfinished` takes a payout that another copy has finished for one that was cut short.
  It records that, and from then on such runs to those addresses need `--again`. It needs no stall, and a drill showed it.
  It is [fixed](bugs/finished-payout-taken-for-cut-short.md).
- **`delivery`, in `early-ids-evictions`.** This was [a known bug](bugs/stalled-page-reorders-events.md), here on real processes. After an even split of 55 s, with servers restored meanwhile,
  a shop that skips known ids delivered some invoices twice and one never. The rules excuse a shop that was told `has_stalled_records` in a balance, and these were not.

## Wrong guesses

- **That a paused server would miss a payment to another copy's fresh address.** In 0.3.0 the answer races the new address's watch, and on
  loopback the watch won every time: with the question waiting in the socket, and with 25% and 50% loss too. The tester had 80 ms of delay. The kernel
  here has no `netem`, and a relay for each node was not built.
- **That `first-disks` could stop two nodes as soon as the network was founded.** They had then saved no stamps, so no juror that returned could expose the three
  old disks, and 0.4.0 too let a coin be spent again. Such disks [count as liars](../docs/membership.md#starting), and three are beyond the premise. The drill waited 8 s first, until [a first stamp was saved at once](bugs/first-stamp-saved-late.md).
- **That a payout's rows could be counted once, at the end.** The killed folder's own `sync` paid the 100 rows that the restored copy had wrongly called paid.
  They are now counted before it too.
- **That the audits which run all the time suit a drill.** One began 13 s before a short outage ended, and gave up after its 15 s. The rule asks for 15 s within an outage,
  and stays so. A drill runs its own audits.
