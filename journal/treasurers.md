# What treasurers and exchanges lacked

Testers (models) who ran a payroll and an exchange from the manual found each of these.

## Daily limits

| Where the count is kept | Verdict |
|---|---|
| Worked out from the history | It does not say which token ordered a payment. |
| The shop's books, or the wallet's store | Both are rebuilt when lost, the store unasked, and that would refill every token. |
| The wallet's log | Would hold across copies. But the fold would have to refuse by dates that each copy's clock gives, and old and new copies to agree on every limit. |
| **A store of its own at each server** | Chosen. It costs a limited payment one shared fsync before its order. Copies' limits add up. |

A calendar day lets twice the limit through around midnight, so the window slides. Dating a payment by its request has the same flaw: orders that an outage
holds for three days would leave together. So a payment counts until 24 hours after it is paid. An id counts with the highest amount that any request has named, and is
freed only when no request can still order it. Paid ids fold into one sum a minute, since the wallet knows their repeats.

The check is a gate in the library's handle, and not in each route. A payout passes it with its batches' ids before it books anything, so a repeat, a longer file and
a takeover cost exactly their unpaid rows.

## Payouts by request

The command asks past every cancel that its copy knew of when it began. A request has no such moment: a client's retry loop would pay a payout that somebody
had just cancelled. So it heeds all but those that it names. One name for the whole state would change as batches are paid, and break the request's own repeats. Each stop has a tag of its own.

The command syncs before it books, and a sync waits until no order is under way. A served wallet only looks, and syncs if that leaves a doubt.
No payout answers 422, which tells a client that nothing was paid or will be.

Of 61 variants of a file, as people and spreadsheets save it, the API read 44 alike and refused 17. Of 24 of a JSON body it read 14 and refused 10. It misread none.

A fresh address takes a label, since a wallet has 1,000 and a retry would otherwise use one up.

## Paying for a chunk

| The storage node checks | Verdict |
|---|---|
| A proof | It reads the transaction and its settles for each chunk, and does not show that the operator's inbox has the note. It is kept for disputes. |
| A payment's key, against a list of used ones | The list must reach the disk with the chunk, and be shared by the operator's nodes. |
| **That its own watch-only wallet has the payment, with the chunk's hash as its memo** | Chosen. It sends nothing more, and keeps no state. Nodes that share an address would each store that chunk for one payment, so give each its own. |

At 1,000 chunks a second, on 7 cores shared with 7 nodes and other work, three runs of 30 s reached 996, 996 and 994, and one of 20 s under a higher load 833. A chunk cost the uploader's wallet thread 0.54
to 0.61 ms in the first three, the node's 0.41 ms, and all network nodes together 1.3 ms. So the uploader's thread should be the limit, at under 2,000 a second unless batches grow. That was not run.

## A seat's age

A seat bought a minute before payday got a month's pay. The protocol reads no clock, so nothing held an age.

| Source | Verdict |
|---|---|
| The seat says its age | It is the one party that gains by lying. |
| The date in its stage | It ticks once in 4,096 incarnations, so never on a small network, and each return renews it. |
| Its jurors say when they seated it | Needs a clock in membership, and jurors turn over in days. |
| The ticket's payment | Spends have no time. |
| **The treasurer's own node notes when it first saw each member** | Chosen. Nobody else is trusted, and no message is added. |

Such an age is never too high, so an error leaves a node unpaid and named, which a late row mends. The notes are a file of 16 bytes a seat, and
not a table, so that they outlive a wiped store. A node keeps 8 bytes a seat in memory, and walks its roster only when that has changed.
Age is not uptime: an old seat that returns on payday is paid.

## A late row

`2027-12-late` began after `2027-12`, so January's run took its rows for a slip of January's name. A payout whose name has an earlier month is now
followed, whenever it began. Counting rows would also have excused one named `late`: January has as many as December and it together. But an advance
for January has that shape too, and would then be paid twice. So a name with no month still needs `--again`.

## Webhooks that never got through

A receiver's limit on bytes shows as 413, 400, 500 or a reset, and one on time as silence. So any second failure halves a post, except 429. A post
grows again after one success, or after four times as many for each growth that failed: an outage is forgotten in 10 posts, and a real limit costs under 1% of them.

`rustls` takes a trusted certificate only as an issuer, and refuses one that may issue as a server's own. That is what `openssl req -x509` makes.
A certificate that equals a trusted one now passes, if its name and dates do. `ureq` takes no verifier outside its unstable interface, so posts go through `hyper`, which the server has anyway.
