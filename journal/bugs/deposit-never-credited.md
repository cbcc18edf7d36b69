# An exchange that restores its server beside a stalled cell could miss a deposit

Its root is that of [stalled-page-reorders-events](stalled-page-reorders-events.md).

**Found by.** An independent tester (a model) of shops' events, on real processes. It showed in 2 of 2 runs, for 15 and 11 of 32 customers, and not without the stall.

**How it showed.** A customer deposits 100, which the exchange hears of. A cell stalls, the wallet is restored and served, the customer deposits 7, and the cell reopens.
The manual gave two ways to credit: the `amount` of each event that names the invoice, or the rise of `invoice.received`. An exchange that skips known ids then credits:

| The hidden page has | By amounts | By the rise |
|---|---|---|
| The old deposit | 107 | **100** |
| The terms, and the invoice is made again | **100** | 107 |
| Both, and it is made again | **100** | **100** |

No money is lost, and the last running total is right. `?status=paid` is no remedy, since such an invoice stays `open`.

**Cause.** Held payments were released ahead of the second terms, so their events had `"invoice":null`. And a hidden payment joins the total late, under an id that the exchange skips.

**Fix.** The terms of an invoice for deposits go ahead of its held payments, so each event names it. Crediting by amounts, which is the only way that 0.3.0's manual gave, then comes to 107 in each row.

**Test.** `a_deposit_follows_its_terms_although_they_are_hidden_and_made_again`.

**Cost.** A deposit that really came before its invoice names it at a copy that lacks an earlier page, and not at the others. The manual says to credit by `memo` and `amount`, which no order changes.

**What it left.** The [running total](overpaid-beside-a-stall.md) of a copy that lacked a page was too low. That fix replaced this one: such deposits wait for the page.
