# A wallet is opened for one payment

A payment between two phones cost 925 messages and 161 syncs, and [over half of that was their opening](an-honest-lab.md). An online wallet behaved as a server does,
whatever it was opened for. [The manual](../docs/wallet.md#opening-and-closing) has today's rules.

## The least

| Step | Needs | Requests |
|---|---|---|
| Open | Both inboxes, a watch on the first, and the log. A `Prepare` shows the log too | 14 + 5 + 14 |
| Pay with one coin | The intent, the spend, the settle, the note and a hint | 14 + 7 + 7 + 7 + 3 |
| Be paid | The settle | 7 |
| Close | The records. After income, also the third home and the clearing | 14, or 28 |

`opening.rs` pins the first row, and the one head of a payment. A watch is also renewed at 3 members every 3 s.

## What each change gains

Requests for one payment, by kind, on 40 nodes at 6 payments a second. Each change touches a kind of its own, so the counts tell them apart.
One run each, and none had a violation. The log's own changes came at the same time, and are [told apart](../docs/log.md#the-head) where they can be.

| Change | `calm` | `phones` | Price |
|---|---|---|---|
| `Ended` goes with the next record, with no head after the intent | `Accept` 29 to 15 | None: a phone logs as it closes | A view key has the receipt up to a minute later. Another copy may repeat the work |
| The spare is watched after 10 s | `List` 30 to 16 | `List` 67 to 48 | A note in the spare waits that long, unless the wallet knows of the stall or asks for its balance |
| No turn for a hint or a first coin, in the first 10 s | `Prepare` 10.7 to 7.1, which two homes in place of three also explain | None | Money that is passed on within those 10 s takes a round trip more |
| The bid is the opening's one reading | | `Peek` 70 to 0 | The turn comes a round trip later after opening |
| No head at the opening | | `Accept` 98 to 49, with the log's changes | None, but a program that asks for a complete balance has that head decided then |
| All, with the log's | 294 messages to 215, 57 syncs to 39, 128 KB to 103 | 925 to 586, 161 to 99, 521 KB to 335 | |

The lab's phones at first began their clocks at 0 with each opening. A bid then has to outrank the phone's own last one, and must say when it rests.
With that flaw, and before the log's appends, `phones` cost 665 messages and 128 syncs, with 77 `Accept`.

**What the lab flatters.** In `calm` a wallet goes offline and stays open, so its last records are never billed. In life they share the head of its next payment, or cost one at closing.
The wallet in a browser asks for its balance as it opens, so it still pays for that head. Servers and embedded wallets put nothing off, and gain only the log's share.

## Commands

| Change | Round trips |
|---|---|
| `send` leaves once its last head is on its way to two homes. Taken back | 5 to 4 |
| A sync asks one member for the first notes beside its listing | 6 to 5 |
| It asks after up to 64 coins beside its clearing | 5 to 4 |

To leave early [had failed before](bugs/watch-only-lacks-receipt-after-send.md), by guessing when the head had gone. We guessed again, with a pause of 1 ms, and that bug's test failed on a busy machine.
We then had the client say when a write has left. But a link that lost that one head left a view key without the receipt until the seed ran again,
where 0.6.0 sent it again. [A tester](testing-income-after-0.6.0.md) (a model) showed that, so `send` waits for the answer as before.

A `Take` with no ids needs no level: a member of 0.6.0 answers it with no notes, and the listing goes on as before.

## Not built

| Idea | Gain, computed | Why not |
|---|---|---|
| Store a coin's certificate | 14 messages of 586 | After one change of its group, it fits 2 times in 7 |
| Start the watch with the listing | 20 messages | A sync's watches would push a server's out, so it needs a path of its own |
| Leave the third home and the clearing for several receipts | 28 messages, 14 syncs | A rescue from the words rests on that head |
| A folder remembers that its last turn ended whole. If a quorum shows no later bid, nothing is left to confirm | An idle sync writes nothing | It needs a turn that ends for good |
| Spend change before it is final, when a wallet's only coin is in use | Up to 2 round trips, once for each such wallet | Copies, those of 0.6.0 too, take a spent change coin to show its parent final |
| Split a lone coin ahead | The same wait | It costs a whole transaction, and most such wallets never pay twice within 240 ms. The first payment already splits its change |

What is left of `phones` is mostly the nodes' own copying and upkeep, two inputs, and 65 key agreements.
