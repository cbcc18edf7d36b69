# Testing the upgrade on real processes

An independent tester (a model), which wrote none of the wallet, tried to refute what [the manual](../docs/upgrading.md) says of wallets of 0.1.0 to 0.4.0.
The released programs did the old work, and unchanged debug builds did the new. All ran as processes on one machine, whose load average was between 20 and 135.

## Method and figures

The recipients' last histories are the truth. Every amount is used once, so a second payment shows whatever its id. An audit looks for burnt keys.

| Run | What it does | Size | Result |
|---|---|---|---|
| A storm | Copies of a payer and a shop pay, cancel, bill and run payouts under one old release, or up to four in turn, and are killed at random. So are the nodes. Then folders, backups, restores and watchers come up at once, and are killed during their import. A quarter of the payer's folders are lost. | 34 runs, 11 of them beside a stall that began before or after the upgrade. 35,054 requests, 31,636 payments and rows, 1,484 paid invoices | Nothing paid twice or after its cancel, no key burnt, and no event changed. Each server completed each invoice once, and all copies ended with the exact balance. |
| Payouts | A payout of 1,100 rows is killed, and perhaps cancelled or taken over. After the upgrade random copies repeat, cut, rename, cancel and take it over. | 72 wallets, 1,046 commands | No row was paid twice. |
| Gaps | Shops write their pages with no fault. After the upgrade an eighth of the space stalls, and the copies come up in several orders, before and after it reopens. | 18 runs of 4 or 5 shops | [Finds 2 and 3](#finds) |
| Long histories | 8,000 payments, whose import is killed 8 times at each of 4 copies of the payer and of the payee | 0.1.0 and 0.4.0 | Every complete balance was exact. |
| Plain use | Requests pasted again, sends that timed out, refusals and their names, fresh addresses, a webhook that is behind | Each release | As the old release would have gone on. |
| Going back | Each old program is run on new stores of nodes, wallets, watchers and books | 88 commands | [Find 1](#finds) |
| `checks/run --only upgrade` | | Each release: 26,381 commands in all | No violation |
| Earlier testers' 15 scripts of operators' bugs | | Once | All pass. |

## Finds

1. **A node of 0.4.0 ran on a store that 0.5.0 had used,** since its format had not been raised. It was raised meanwhile, and the run now passes.
2. **Old invoices completed again once a store had filled a gap.** A stall hides an old page, and a folder that had read it, but has no books, syncs. Books that are then rebuilt
   gave those invoices a `paid-` event, where the shop had delivered on a `received-` one: in 12 of 15 shops. The store logged the page's terms and payments, but the rule for old invoices looked only at pages.
3. **So they did at a watch-only folder of 0.4.0** that had read the page and had no books: in 5 of 5 shops.

| Option for find 2 | Verdict |
|---|---|
| The invoices wait for the page | An open invoice would get no event for as long as the stall lasts, even at the server that made it. |
| The store's lines take the hidden page's place | With two hidden pages a payment can come out before its terms. That gives a `matched-` id which the shop has never seen. |
| Its terms count as first, and its payments as last | Chosen. A payment then completes the invoice, and the shop knows that id. Books that know better log their own. |

With no stall, both runs passed before the fixes too.
A watcher cannot log, and cannot tell which of its facts the page had. So in find 3 its old invoices wait, as beside any gap. After the fixes no run gave a second id.

## Alarms that were the checker's

Six storms failed rules that were too strict. In three, a lost folder had left a payment with no payee, so payouts were refused and cancels said 409, as the manual says.
In three, old releases had themselves given an invoice two completing ids. The other runs' alarms were a cancel that 0.3.0 never stored or applied to a payout, a send that 0.2.0
or earlier had never begun, invoices of 0.2.0 whose only books were lost, and answers that rightly said that they were not complete.

## Not tried, or left

- Liars during an import, a stall that moves, and histories of over 8,000 payments.
- Beside a filled gap, two restores showed a `frozen` that was one payment too high, in a balance that was not `complete`. Probably that coin's slot and the page of its spend were both hidden.
- From reading: a hidden page's payment whose note was never cleared may be logged anew before a store fills the gap. It then has no line, and find 2 may remain for that invoice.
