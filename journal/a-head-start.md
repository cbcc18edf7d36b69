# A command's first round trip needs no key

`send` took 425 ms until it exited, at 80 ms round trips and without its unlocking. The goal is 350. [The manual](../docs/wallet.md#a-commands-head-start) has today's rules.

## Where the time went

One traced `send`, on 30 nodes and a busy machine, made 80 requests and waited for five round trips in a row.

| Step | Requests |
|---|---|
| The turn, beside the questions after the coin and its parent | 14 + 7 + 7 |
| The intent, and a hint | 14 + 3 |
| The spend | 7 |
| The settle and the note | 7 + 7 |
| `Ended` | 14 |

Its first message left 13 ms after the unlocking, 5 of which were four syncs. It exited 7 ms after the last answer. Each sync guards against paying twice, so the gain had to be a round trip.
And for the 290 ms in which it stretched the passphrase, it sent nothing.

## Options

| Option | Gain | Verdict |
|---|---|---|
| Leave without an answer for `Ended` | 1 round trip | [Taken back twice](a-short-visit.md#commands) |
| Log the notes beside the settles, so that a view key can finish | 1 | It needs a new record, and so the fence. Not built |
| Go on with the last command's turn | 1 | Two copies of a folder would put two values under one bid, and the higher may be the one that lost. Not built |
| Keep the log's key outside the passphrase | 1 | Whoever reads the folder could overwrite the log. Not built |
| Send only a stored bid during the unlocking | None | The questions after the coin are in the same round trip |
| **Send the bid and those questions during the unlocking** | 1, or 2 with a lookup | Built. The payee also has the money that much sooner |

| Round trips from the unlocking to the exit, in virtual time | Before | Now |
|---|---|---|
| 7 nodes, four payments of one coin or several | 5 each | 4 each |
| 300 nodes, eight payments | 6 six times, and 5 twice | 4 each |
| No passphrase | 5 | 5, with the same requests |

The real program, on 20 nodes and traced on a very busy machine, exited 371, 352, 376 and 382 ms after the unlocking. In between, with the file deleted, it took 443, 461, 469 and 457.
Both made 80 requests. The roofline is 320 ms.

## The trap

Copies of a folder share the stored bid, so [it must win only once](../docs/log.md#the-advance). Members already told an abridged `Prepare` whether their vote had stood until then, and we took that as it was.
But they looked at the vote when a request was admitted, and served it after a batch of signatures. Two equal bids in one batch both won, and two leaders shared a ballot.
`nor_if_members_get_both_requests_at_once` showed that. Members now look as they serve. No release has the earlier rule, since level 2 is new.

A bid that is sent and then passed over also hides the votes for the last head. After a `send` that had logged no `Ended`, a repeat with a lost store then found the intent open.
So no bid is left after such a head.

## Costs and limits

- A reader of the folder learns two of the log's homes. [An independent test](testing-the-advance-after-0.6.0.md) has that, and the proof that no ballot is shared.
- A wrong passphrase now sends a bid and a few questions. A head start that does not fit wastes 28 requests or more.
- It gains nothing at level 1, with no passphrase, with over 256 coins, for a contact or `all`, or after another copy has bid.
- Where a round trip is longer than the stretching, only that much of it is hidden.
- The four round trips that are left each wait for the one before. Only the second option above would remove one.

## Phones gain nothing by this

`phones` on 40 nodes at 6 payments a second cost 524 messages, 105 syncs and 64 key agreements. Of its 208 requests, 119 write: 49 `Accept`, 28 `Prepare`, and 42 spends, settles, notes and clearings.
We found no write that can go without narrowing a promise, so its goal for CPU is still missed.

| Idea, not built | Messages, computed | Why not |
|---|---|---|
| Store the parent's certificate | 14, and no sync | That request also shows that the parent's cell answers, before an intent ties up two coins |
| Start the watch with the listing | 20, and no sync | [As before](a-short-visit.md#not-built) |
| List the spare only when asked for the balance | 28, and up to 14 key agreements | A person's wallet always asks, so only the lab would gain |
