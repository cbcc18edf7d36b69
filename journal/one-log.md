# A wallet is one log

## The problem

Up to 0.4.0 a wallet's truth lay in a slot for each coin, id and page, each in another cell. Any stall hid an arbitrary piece. Each fix added a mechanism: flags, hands, leases, summaries,
deeds, held lines. Over four rounds of fixes the list of known issues went 32, 32, 32, 35, and eleven rows had this one cause.

## The choice

One encrypted log for each wallet, whose fold is the wallet's state. [The log's protocol](one-log-protocol.md) is a crate of its own, over opaque entries. This page is about what rests on it.

| Question | Chosen | The other option, and why it lost |
|---|---|---|
| Who checks an entry? | The fold, at every copy, from tables that only it writes | The leader, before it appends. With overlapping heads it then needs a second, speculative state that it must roll back with each lost turn, and an entry may never come twice. With the check in the fold, the log is a plain broadcast, and a writer's mistakes cost only time |
| Which life does a stop end? | Whichever the id has at that place | The one that its writer knew. A cancel must bind an order that another copy has placed since, so it would have to read, write and check again |
| Does a copy follow another's refusal once it has folded it? | No. It follows only those that it has told its own caller of | Yes. A script that retries a derived id would pay after a cancel elsewhere, with nobody having been told |
| When is a payment reported? | Saved, and its notes stored. The history has it once it is saved | Both at once. One recipient with a full inbox would keep 499 other rows out of the history, and so without proofs |
| Does signing wait for the notes? | No | 0.4.0 had to wait, since a saved spend dropped the only slot from which the notes could be made again |
| When does a copy finish others' transactions? | After it has caught up | As it folds them. A restore would sign and post its whole history again |
| How does a reader treat open entries? | It reads again, and takes the turn only if they stay open and bear on its question | Always taking the turn. Each balance at a standby would stop the busy copy for a second |
| Are ids drawn for library orders that have none? | No | They are not needed: such an order is drafted again only once its intent is known not to count |
| One path, or a switch between two? | One. The old wallet was deleted in the same commit | A switch would have kept both sets of tables in step through every module, and would have had to be deleted again |

## What it costs

- **A cancel wins less often.** A running wallet has the turn, so its order is an intent on the wire at once, and a new leader must adopt what one member shows. In 0.4.0 only a prepared id was like that.
  A leader therefore stops resending a withdrawn entry, and takes no new ones while a head is unanswered. An intent that only its author may sign would give the cancel its chance back, and costs the round trip that the log saves.
- **A sync no longer sees what other software spends** with the wallet's keys. A command that chooses such a coin finds it spent, reads the log, and records it as lost.
- **Two frozen homes stop a wallet for good.** There is no way out yet.
