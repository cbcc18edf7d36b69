# Importing the wallets of earlier releases

## The problem

[One log](one-log.md) replaced a wallet's slots: one for each coin, id and page. Releases 0.1.0 to 0.4.0 have left money there, and work that was cut short at any message.
Any number of folders, backups and restores of one wallet may be upgraded in any order, at once, and beside a stalled cell. No key may sign twice, and no id that paid or was cancelled may pay again.

## The choice

The wire version keeps earlier programs out, so nobody writes an old slot again. The importer only peeks, and logs what it finds. The first record for a page, a coin or an id holds, so there is no moment of switching.
**This rests on the wire version:** a node that served both versions would break it.

The one hard case is an intent that was being decided. It was signed only once all its slots were decided for it, and a decided slot shows its value to every peek.

| Peeks show | So it was | The importer |
|---|---|---|
| Its signature, anywhere | Decided | Logs it, and any copy finishes it |
| It, in all its slots | Perhaps signed, or perhaps held by one member of each | Logs it. It counts unless the log has a record of one of its coins or ids |
| Something else, or nothing, in any slot | Never signed | Logs the coin as free, which voids the intent for copies that see more |
| No answer from a slot | Unknown | Freezes its coins |

A record of a coin or an id is written only after a peek that missed the intent. So only what was never decided can be voided. Nothing else may void such an intent, not even a payout's takeover, so a look at a batch's id always leaves a record.

## Options that lost

| Option | Why |
|---|---|
| Finish old intents with the old protocol, and then switch | All of the old proposer would stay, and one stalled cell would keep a wallet from ever switching. |
| Move every coin to a new key at the upgrade | It costs a spend for each coin, and does nothing for ids. |
| Drop what 0.2.0 left unsigned, as the design had it | That release stored no order, so the payment would vanish, although its user was told that a sync finishes it. Its folder now offers the very intent to the log, once. |
| Check a received coin after crediting it | A busy shop would always have a coin in doubt, and so never be `complete`. The peek goes beside the settle, and its record ahead of the payment's. |
| Trust the places that 0.4.0 closed | It was built, so that a shop that 0.4.0 kept `complete` beside a dead cell would stay so. But it [could hide a page](bugs/wrongly-closed-page-is-no-gap.md). |
| Have a watch-only copy fold the old pages in memory | It would read them all at each start. It stores what is certain, and keeps its own count of places. |
| Note in the old store which page told it what | It is too late for that. A store that fills a gap logs all that it has and the log lacks. |

## What was checked

The wallet of 0.4.0, unchanged, ran on simulated nodes: a receipt, five sends of which three at once, two cancels, a value and a fresh address. It was killed after each message in turn.
Each state was then taken up by that release and by this one: from the words, from the store, and from both at once with an older backup and a watcher.

| Nodes | Kills | From the store, as 0.4.0 did | From the words, as 0.4.0 did |
|---|---|---|---|
| 7, a command | 415 | 415 | 387 |
| 7, online | 340 | 340 | 306 |
| 7, with 2 liars and 3% loss after the kill | 162 | 162 | 148 |

That compares the balance, the history with its ids, and the value. In the other 76 a restore left unpaid a send that had not been reported or signed, which 0.4.0 went on with.
In every run no key signed twice, each id paid at most once, all reported payments and cancels held, and all copies ended with the same money and history.

Sixty kills on 48 nodes, with three neighbours down during the upgrade, ended the same way once the cell reopened. In 179 of their 180 upgrades the wallet paid beside the stall, and the other had nothing spendable.
A second such series found the first fault below. `checks/run --only upgrade` kept every promise from 0.3.0 and from 0.4.0.

Twelve rules were taken out by hand, one at a time. Three went unnoticed, and now have tests. These mutants are not in the lab's list, which runs no wallet test.

## Wrong guesses

- Earlier releases spent change before it was saved. Counting it beside what it became was taken to last a moment, but a stall made it last: a `complete` balance had 983 units too many frozen. Such change is now left out.
- The design put the importer at 800 lines. It has about 2,700: the old encodings, two formats of store, lost plans and watch-only copies had been left out of the count.
- A recorded store of 0.2.0 had collected a payment that its recorded nodes never saw. That showed only when payments stopped taking the largest coin.
