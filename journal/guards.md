# A sync that does not ask after every coin

**Problem.** A `send` and its `sync` made 179 to 242 requests, against an aim of 80 and 0.2.0's 141 to 183. The sync peeked at every coin, since another copy
tells nobody when it pays. It also read 8 places of the archive, since one that was passed over in a stall can reopen empty. Neither may simply go: "no balance
is above the truth" must hold with 2 liars and a second copy that died anywhere.

## The floor

| | Requests | Could it go? |
|---|---|---|
| `send`: Accept for the coin, the id and the page; note, write, tip | 42 | No: each is a write that a promise needs |
| `sync`: list, take, relay, settle, page, clearance | 32 | Only by leaving notes unarchived, and then a restore loses their dates |
| `sync`: one read that finds another copy's payment | 7 | No |
| **The floor** | **81** | |
| Four Prepares: the coin, the id and two pages | 28 | Round 0 needs a right that only a running process can hold, since folders get copied |
| Stalls that have ended: the spare inbox, and two flags | 21 | See below |
| A guard for the coin that is no longer the largest | 7 | For a round trip on every payment that follows a sync |
| **Today** | **137** | |

So 80 is below the floor while a group is asked whole. Asking 5 members first would save 2 of each 7 on the five reads, or 10, and cost a timeout whenever one of
them is dead. A write that goes to 5 is copied to the rest by the nodes, so it saves nothing.

## Coins

Only the last was built.

| Option | Why not, or why |
|---|---|
| Every run announces itself in one slot before it pays | A write on every payer's path. A run that dies never signs off, and then every coin is peeked at for ever. |
| Take the promise that a command leaves in the next page's place for that announcement | The next Prepare overwrites it, and a server skips Prepare. |
| An epoch in a flag, with each coin fenced at the top of the epoch | Sound, and needs no page. But each payment, even the copy's own, makes the next sync fence every coin again, with an fsync each. |
| **A guard in the coin's slot, which is lifted in the archive** | The reader pays once for each coin. The spender needs no knowledge and no migration, since the slot outbids it. A crash leaves at most one coin to be peeked at. |

The rule sits at the one place where a wallet proposes. Checking only when a coin is opened is not enough: a ballot that was prepared before the guard is outbid,
and Paxos then prepares again by itself.

**What it costs a payment.** Round trips until final on the virtual network, with a caller's id.

| Payment | No guards | Guards |
|---|---|---|
| A command's, with the largest coin | 4 | 4. Its lift went with the page of the payment before |
| With two or three coins; from a second copy that has synced | 5 | 5, and one more page. The lift goes beside the late Prepare |
| A served wallet's | 4 or 5 | The same. It lifts all when it goes online |
| From a copy that has paid, and not synced since | 4 | 4. Its page keeps the other copy from setting guards for 16 pages |
| From a copy that has been silent, and whose largest coin has been guarded since | 4 | **8 or 9**, once |
| With several coins, while the archive's next place is in a listed cell | 5 | **About 11** until it is saved, once. Before the cell is listed it waits |

The last two are the price. The first version lacked the rules of the third and fourth rows, and every second copy paid that.

**Wrong guesses.** I first guarded the 192 largest coins of any wallet. With equal amounts those are also the smallest, which are merged next, and merges then hung while the
archive was out of reach. I also deleted a lift once its generation was over. A late answer could then have brought the guard back, so what is known of one now only rises.

## Stalls that have ended

The aim was no cost while no cell is stalled. That is not to be had, because a cell may have stalled and reopened while the wallet was away.

| Option | Why not, or why |
|---|---|
| Ask the inbox's members whether they have stalled | One stalled member and two liars get a cell listed, and no majority knows. |
| The nodes move notes back from the spare | Until they have, a sync is complete and too low. |
| A marker note in the wallet's own inboxes, which are listed anyway | Free, and wrong in a race. The flag must be read *after* the listing: a member can clear a note before it has the marker, while the rest answered earlier. |
| One flag | It can be in the stalled cell itself. |
| **Two flags, in different halves of the space** | 14 requests for 49. A wallet with both in stalled cells cannot write beyond a stalled place. |

## Each change by itself

Requests of the fifth `sync` with one receipt, on the virtual network with 100 nodes. `experiments/guards/without-one-rule.patch` takes out one at a time.

| Wallet | With a receipt | Idle, with 20 coins |
|---|---|---|
| Before | 137, and 7 for each further coin | 217 |
| **All changes** | **74** | **42** |
| No guards | 95, and 7 for each further coin | 175 |
| No flags: always read 8 places | 116 | 84 |
| The archive is read before the listing too | 81 | 49 |
| Coins are looked at before the notes are settled | 81 | |

The last row saves a look at the coin that the receipt is about to replace as the largest. An online wallet still peeks at every coin.

The patch also takes out six rules that keep answers right, and each fails a test: the lift, waiting for it, the check at each proposal, distrusting
guards beside an unread place, raising a flag, and looking again after the archive is read. The tests kill a second copy at every message, with 2 liars.

[A review](unread-pages.md#what-a-review-found) then found what they had missed: beyond a gap, a page that was only silent counted as none, and so hid a lift. Before guards that
slip could only leave a balance too low. So whatever a reading can miss now matters twice, and a guard is also distrusted while any of the next 8 places is in a stalled cell.
