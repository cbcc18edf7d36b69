# Receiving: one "final", one "up to date"

0.2.0 had three tests of final (a write's confirmations, a majority of checks, and in proofs a valid reading) and four flags for up to date
(`restoring`, `is_stale`, `knows_balance`, and a count of unanswered attempts). Each wrong answer below came from a gap between two of them.

## Final

A valid reading needs 3 marks, and 2 can be lies. If the payer burns its key when one honest member has marked the settle, `check-proof` said
final while the shop could never spend. Now everything asks for 5 marks of one group, which is what the coin's next spend needs.

The opposite mistake was there too. A claim was dropped after two looks found a burnt parent and no settle. But one honest mark, which no reading need
show, and two liars can still spread the mark to all, and a host that holds the certificate can still deliver it. So a burnt parent ends nothing.
Only a parent with 5 marks for *another* transaction does, since then no member can have passed it for ours.

One cost: a recipient that signs twice with its paid key now makes the proof fail, with an error that says so. A check of a burnt key does not
show its marks.

## Up to date

| Option | Why not, or why |
|---|---|
| Check the 256 largest coins (0.2.0) | A busy shop has thousands, and pays with small ones too. |
| Check coins once a run, and trust the archive afterwards | A page is up to a minute late, and never comes if that copy dies. |
| A slot that every copy writes before it pays, so that one peek covers all coins | It adds a write to each command's payment. Not built. |
| **Peek at every coin whenever a balance is shown** | Chosen. 7 requests a coin, one round trip. [Guards](guards.md) have since spared a sync most of them. |

That is also the answer to a puzzle in the cost of a payment, where successive receiving syncs sent 14, 21, 28 and 35 `Peek`s: each receipt
leaves one more coin, and every sync peeks at each coin at 7 members. It stops growing near 192 coins, where merging begins. An idle sync
of 20 coins sends 161 requests in 2 round trips, and one with a receipt takes 7.5 with routes known: list 1, take 1, settle 2.5, page 2, clear 1.
Preparing the page's slot beside the settle, and not waiting for the clearance, would save 2 more. Neither is done.

**Counting a coin beside its own change.** A survey is not a snapshot. Coin `c` is seen unspent, another copy turns it into `c2`, then spends `c2` with
`d`. Following `d` adds the last change, and `c` is still counted. The sign is a spend of a coin that we never knew, so each such spend calls for another survey.

**A settle that succeeds proves nothing about its coin.** The write is idempotent. A served copy that came back from an outage listed notes which the other
copy had settled and spent, wrote them again, and counted them. My first version kept that hole for watched notes, and the test with two served copies showed
5,000 as complete where the truth was 500. Peeking at every new coin would add 7 requests to each payment, and a busy shop would never be free of doubt. But a member
*pushes* a note only when it is first posted. So a coin is trusted if its note was pushed after the last survey began, and checked if it was listed.
A liar can push an old note, which is then wrong until the next look.

**Too low is wrong too.** At first a look only read the archive and the coins. With two served copies under faults, `checks/run --only shops` then saw an invoice
shown as underpaid, with a request for the rest, after the other copy had settled its payment. The note's push can be lost, its attempt can be under way, or it was unpaid
when last tried. So a look now lists the inboxes and tries every open claim. The price: over about 1,250 waiting junk notes make unpaid invoices mostly "unknown".

**Writing again is no way to an answer.** Under a burnt parent one member confirmed a settle and two refused it, for ever (simulator seed 936 of that day). Making every retry read first fixed that, but catching up after the outage below then took 22 to 33 s, against 10 to 15 s with no pause, on a starved machine. I suspect the payout's large spend, read once for each note. So a retry writes, and reads only if that goes unanswered while the group answers a check. A server then caught up in 4.4 s again, though under less load.

**`balance` only looks.** Following a coin can finish an interrupted payment, which nobody expects of `balance`. It exits 0 when it cannot confirm,
because 0.2.0's scripts call it offline; `complete` carries the answer.

## An outage in the middle

0.2.0 parked a note that got no answer with the junk, 256 to a pass, with pauses that grew during the outage. Now no answer is a state of its own.
`experiments/outage/collect.py` pauses 3 of 7 real nodes for 70 s while a wallet collects 4,000 paid notes. The machine was shared and overloaded, and the new
build was a debug build, so only the large differences mean anything.

| | 0.2.0 | Now |
|---|---|---|
| The interrupted sync | 129 notes, `complete`, 3,871 "may never be final" | 129 notes, not complete, 3,871 unknown |
| The next sync | Exit 0 with 385 | Exit 0 with 4,000, in 4.5 s |
| A server, after the pause | 53 and 84 s | 4.5 and 4.4 s |
| A server, with no pause | 3.7 s | 7.9 s, under more load |

## Junk

An unpaid note cannot be told from that of a payer who has crashed, so "junk goes" and "no late payer loses" pull against each other.

| Option | Result |
|---|---|
| Keep every note parked (0.2.0) | 4,000 pieces of junk hid an honest note for up to 16 syncs, and stayed for ever. |
| Drop after a time, and have late payers post again | My first plan. Nodes remember cleared notes and ignore the repeat, and a payer that lost its disk has no note. |
| A record in the archive that cancels a note | One copy's wrong clock would cancel it for all. |
| **Date the note in the archive, drop it from the store after 30 days, and reread 16 such pages a day** | Chosen. A wrong clock only delays. |

So the archive keeps junk for ever, as it keeps everything, and a restore reads each piece once. A payer who is over 30 days late waits for its
page's turn, which is a day unless there are more than 16 such pages.

**The delay that I did not expect.** A settle that waits for its payer holds one of a few places at each node for 2 s. In the virtual network 600 readable,
unpaid notes kept an honest one out for **309 s**. Two steps, with 100 such notes posted before each of 10 payments:

| Step | Honest payments took |
|---|---|
| One refusal sends all that have waited as long to read instead; after 32, read first for a minute | One took 2.9 s, four 2.5 s, the rest 0.4 to 1 s |
| Read up to 4 times before parking, and cut junk retries from 2,560 to 640 a second | One took 2.9 s, one 1 s, then 0.56 s each; 0.36 s with no junk |

I did not separate the last two changes. My guess at the 2.5 s is that the junk's own retries made nodes say busy, which sets a pause of 2 s.

## Short balances

A merge showed its coins as `pending`, like a payment's change. But the money is the wallet's whether the merge is decided, dies or never ends, so it now stays
`spendable`. The run that [reproduced the fault](full-size.md#390-balances-were-short) gave 7 short shops with 0.2.0 and none now, with the same rule, and with last
syncs still cut short.

The 118 that did not match are [reproduced small](full-size.md#the-118-reproduced).

## Fresh addresses, and genesis

Two copies that both wrote "there are now n addresses" wrote the same bytes, so both won the page. A nonce makes one lose and take the next number.

Genesis paid the treasury with a random secret that only its folder kept. Scanning `genesis.bin` would need that file. But with one output, a secret derived from
the seed gives the whole tree, and the network file has its root. Networks founded by earlier releases still need their treasury's first sync.
