# What treasurers and exchanges lacked

Testers (models) who ran a payroll and an exchange from the manual found each of these.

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
