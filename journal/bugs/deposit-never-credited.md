# An exchange that restores its server beside a stalled cell can miss a deposit

This is open, and no fix has been tried. Its root is that of [stalled-page-reorders-events](stalled-page-reorders-events.md).

**Found by.** An independent tester (a model) of shops' events, on real processes. It showed in 2 of 2 runs, for 15 and 11 of 32 customers, and not without the stall.

**How it shows.** A customer deposits 100, which the exchange hears of. A cell stalls, the wallet is restored and served, the customer deposits 7, and the cell reopens.
The manual gave two ways to credit: the `amount` of each event that names the invoice, or the rise of `invoice.received`. An exchange that skips known ids then credits:

| The hidden page has | By amounts | By the rise |
|---|---|---|
| The old deposit | 107 | **100** |
| The terms, and the invoice is made again | **100** | 107 |
| Both, and it is made again | **100** | **100** |

No money is lost, and the last running total is right. `?status=paid` is no remedy, since such an invoice stays `open`.

**Cause.** A hidden payment joins the total late, under an id that the exchange skips. And `show_attachment` releases held payments ahead of the second terms, so their events have `"invoice":null`.

**How to avoid it.** Credit each `received` event with a new id by its own `memo` and `amount`, which no order changes. The manual now says so. That is no fix: `invoice` still differs between copies.

**Tests.** `a_deposit_has_one_running_total_although_a_hole_hid_an_earlier_one` and `a_deposit_follows_its_terms_although_they_are_hidden_and_made_again` are expected to fail. They show the two causes in the wallet's chronicle, with no server.
