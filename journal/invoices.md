# Invoices that outlive the books

**The problem.** An invoice lived only in `shop/books`. With a backup from before it was made, the customer's money arrived as
`"invoice":null`, and making the invoice again left it open for good. Its request also asked for the whole amount whatever had
been paid, and a server that was still restoring called a paid invoice open.

## Where the terms live

| Option | Outcome |
|---|---|
| In the memo, under a MAC | Not built. A reference of 64 bytes leaves 8 of the memo's 80, unpaid invoices would still vanish, and every printed memo would change. |
| Nowhere: add payments up by memo, so that an invoice that is made again is right | Built, and kept. By itself it cures the case above, but only if the shop knows to make each one again, and an exchange misses deposits until it does. |
| In the archive, with the next batch | Built: `experiments/invoices/archive-later.patch`. A lost disk loses a minute of invoices, and two copies can both answer 201 with different amounts. |
| **In the archive, before the answer** | Chosen. The words restore every invoice that was answered `backed_up`, and the first in the archive wins on all copies. |

`thistle-lab shop --rate 200 --payers 2 --seconds 6` times making an invoice *and* paying it. Two runs each, in turns, with debug
builds on a 32-core machine at a load of 60 to 100:

| Added round trip | Next batch: p50, p99 ms | Before the answer: p50, p99 ms |
|---|---|---|
| None | 124, 174 and 123, 161 | 162, 226 and 161, 214 |
| 80 ms | 473, 524 and 557, 593 | 812, 990 and 822, 1,008 |

So making an invoice costs about four round trips more: the page in progress, and then its own. That is spent before the customer sees
a request, and no payment waits for it. Invoices that come together share a page, and a quiet shop pays one lasting slot for each. At
1,000 a second neither design kept pace on that machine (348 to 654 a second, in no consistent order), so those runs say nothing.

At first the wait ended after 2 s with `"backed_up":false`, because a stall in the group of the archive's next page would have stopped a shop from
billing for as long as it lasted. The price was that two cut-off copies could both answer 201 to one reference with different amounts, and
the loser's amount changed under a customer who had been asked for it.

| Cure | Outcome |
|---|---|
| A digest of the terms in the memo, so that both invoices are right | Not built. Every printed memo would change, and a reference would name two invoices. |
| A slot for each reference, as for ids | Not built. Two more round trips and a lasting slot for each invoice, and references in a stalled cell could never be used. |
| **No answer names the terms until the archive has decided them** | Chosen. The old reason had gone: the archive now [passes over](unread-pages.md) a stalled cell within about a minute, and a shop that is cut off cannot be paid anyway. |

An invoice that is only offered is in no list and no event either. The wait is 25 s, as for a payment, so that a busy server is slow and does not fail.
A repeat after a 503 is answered as new, since nobody has been asked to pay it. Otherwise a wallet that can never be `complete` would give it no request.

The first version also asked, beside the page, whether the wallet had all its receipts. That reads the archive under the same lock
as the write. A page that has just been decided answers the same question, so a new invoice now skips it. This was not timed alone.

## Payments that come first

An online wallet settles notes before it has read the archive, so after a restore, or at a second copy, a payment can come before
its invoice. Events never change, so the event of a payment with an unknown invoice waits for one reading of the archive, up to 30 s.

If the invoice still comes later, one event must complete it. Sending the payment's event again would be skipped by its id, or under
a new id be credited twice. So there is a `matched` event with an amount of 0. Giving it the earlier payments' sum would suit an
exchange, until rebuilt books gave a `matched` event for deposits that the lost books had already named: too little can be put right
from `received`, and too much has been paid out.

**What is left.** `completes_invoice` goes to the payment that crosses the amount, so books that see two part payments in the other
order give it to the other one. A shop that changes copies between the two, and skips known ids, can miss it or see it twice. An
event of its own for every completion, named by the reference, would close that, at the price of twice the events and a change for
every shop. The manual has such a shop compare with the list of paid invoices instead.

## Unknown, and late

`paid` can never be undone, so it needs no network. Any other status is given only if the wallet has confirmed its receipts since the
request began, and the books have copied them. Otherwise it is `unknown`, with no request, since that might ask for money that has come.

Money that comes after the expiry counts. The only time that the shop knows is when it collected a payment, so a server that was down
would otherwise call punctual customers late. The expiry is in the request instead, where the payer's wallet enforces it.
