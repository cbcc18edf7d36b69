# The shop's API

The first three were weighed on paper, and only the choice was built. The figures further down come from debug builds on a
32-core machine at a load of 60 to 190, so compare them only with each other. [Invoices](invoices.md) have a page of their own.

**How a payment finds its invoice.** A fresh address for each invoice is the usual way. Here every address has an
inbox that must be watched, so a wallet has at most 1,000. The invoice's reference travels in the memo instead.
The price is that one shop's invoices share an address, and a payer who drops the memo must be matched by hand.
Since anyone can send one unit with any memo, an event carries the invoice as that payment left it, and
`completes_invoice`, which is true once.

**Where events live.** The wallet's history is already an ordered list. But its store is a cache, and a rebuilt one
numbers its entries anew, so a shop's cursor would skip or repeat payments. The server copies entries into books
of its own, keyed by the output's key. That costs a second write for each payment, and a pass over the history in
the background at each start.

**A send that takes too long answers 504, not 202.** Many clients take any 2xx for success.

**Webhooks post one event each.** They used to post pages of up to 100, with the body's hash as `webhook-id`, so as not to tie
a shop to one event per round trip. That was wrong. After a restart the page held whichever events were waiting by then, so
the first came under a second id, and a receiver that skips by that header, as Standard Webhooks advises, took it twice.

| Option | One id for an event | Events a second, to a receiver that takes 20 ms |
|---|---|---|
| Pages, named by their hash (0.2.0, a release build) | No | 3,592 |
| Pages whose bounds are stored before the post (not built) | Not after old or lost books | |
| **One event, named by its own id, in order** | Yes | 41 |
| The same, 64 at once, in any order (`experiments/invoices/posts-at-once.patch`) | Yes | 868 |
| Pages of 100, in order (`--webhook-events 100`); of 1,000 | Only in the body | 4,158; 37,971 |

One run each of `experiments/invoices/webhook-rate`. An event's id follows from its output's key, so it needs no state and
survives anything. The price is the rate, and no default has all three of order, one id and rate. In order, a receiver that takes 20 ms
gets 50 posts a second, so posts must be pages. A page is grouped otherwise after lost books or at another copy, and a receiver that skips by the header then credits twice. Agreeing on pages in
the archive would put a write to the network before every post. Posting many at once gives up the order, which the manual promises. So the default keeps both promises, and the switch brings back
0.2.0's pages for receivers that skip by each event's id, as its manual asked. In the run of the last row, the default gave 44 and 0.2.0 gave 3,790. `GET /v1/events` still gives 1,000 in order for one round trip. The body is still a
page, of one, so receivers need no change. The webhook's place is saved beside the posts and not between them, since a crash
then only repeats some.

**The page sends only on a click.** It used to keep an order in the tab and send it again on load. That failed both ways: a
closed tab forgot an order that the wallet still had, and an open one sent it from whichever wallet was unlocked next. Storage
that outlives the tab would have cured the first and worsened the second. Now the wallet lists its own orders, and the tab keeps
an attempt, with its wallet's address, only to ask what became of it. The page also had a parser for requests, which read `+`
as a space. It now asks the server, and so gets the id under which a request is paid once.

**`GET /v1/payments/ID` looks at the id's slot.** This copy's refusal is no answer, since another may have been asked again and
have paid. Nor can it call `is_paid`, which cancels. So it peeks, and says 504 if the slot may hold a payment.

**A decimal comma is taken on the page,** where it was refused: a phone's number pad may offer no point. `1,500` is still refused.

**What broke generated clients** (openapi-generator 7.26): the untagged webhook overwrote the untagged paths, integers with no
format became 32 bits wide, and in Go the schema `NewInvoice` clashed with the constructor of `Invoice`. CI generates Go, which
shows all three.

## Why the API slowed after 0.2.0

`shop --rate 1000 --payers 2 --seconds 10` had a p99 of 27 ms at `f6fb458`, and later 93 to 321. Part of that was the machine: run alternately with today's code, 0.2.0 takes 46 to 86.
Part is new work that a promise needs: an invoice waits for its page, and an order for its fsync. The rest was waiting that nothing needs. Three runs each on a quiet 32-core VM,
with the switches of `experiments/guards/without-one-rule.patch`:

| Server | p50, ms | p99 |
|---|---|---|
| 0.2.0 | 24–27 | 46–86 |
| Before these four changes | 37–41 | 78–94 |
| **With all** | 30–31 | 71–108 |
| But an event waits for the wallet's fsync before the books' | 38–40 | 76–91 |
| But each page waits for the clearing of the last one's notes | 26–31 | 66–92 |
| But a new invoice asks for a complete balance, and not only for all receipts | 25–30 | 68–89 |
| But reads of the books wait for their batch's fsync | 27–30 | 68–90 |

Only the first change shows here, and none shows in the p99. The second shows at 80 ms and 200 a second: a p50 of 472 to 473 against 508 to 511, and a p99 after the first
quarter second of 512 to 515 against 596 to 598. The last two gained nothing that we could measure. Much of the tail is the start, when each payer has one coin and no
connection is open: without the first half second, today's p99 is 64 to 86.

The third was wrong in both forms, and is gone. A new invoice took its own page for a look at the network, but a page shows no payment that another copy has settled and
not yet archived. The outside checker saw an invoice ask for the whole amount 0.1 s after the other copy had shown half of it final. Every invoice now waits for a look, beside its page.
The table is from before that.

**Wrong guesses.** I expected the 10 ms between a wallet's fsyncs to matter. With 2 ms the p99 was 77 to 138 against 65 to 118, on a disk that 12 nodes share. The shop's wallet
thread computes about 0.8 ms for each payment in a debug build, and its profile is flat. Only 4% was waste, the inbox's key, which is now kept.
