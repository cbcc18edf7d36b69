# A cheaper log

**The problem.** The wallets' logs caused 38 of a calm payment's 59 syncs. Between [two phones](an-honest-lab.md) they took 105 `Accept`, 42 `Prepare` and 70 `Peek`.
The floor is 14 `Accept` for the intent, since it must be in two homes to outlive a stalled cell.

## Requests that nobody needed

Each row is an exact count, from `crates/log/tests/log/costs.rs` or the wallet's `round_trips.rs`.

| Change | Case | Before | After | Price |
|---|---|---|---|---|
| An intent is *traceable*, so no head follows it | `Accept` for an intent | 28 | 14 | A reader that cannot hear all votes goes by the spends |
| A confirmation is one head | `Accept` for an idle `sync` | 28 | 14 | |
| A run's first request goes to two homes | `Prepare` or `Peek` | 21 | 14 | A stalled home that is not yet listed costs 1.3 round trips, once in a run |
| A bid serves the readers who asked before it | `Peek` in a `sync` | 21 | 0 | |
| The link to a page waits for the next entry | `Accept` for a page | 35 | 21 | A command that exits still sends it |

A leader that sends no last head would keep others waiting for the rest of its second. So an uncontested turn now claims no time, and a contested one claims its second as before.

**Wrong guesses.**

- We first kept three homes for a bid that somebody waits for. The leader then wrote to whichever two answered first, and two readers in three needed a second round trip. Now all copies choose alike.
- A confirmation with a fact was first marked as *working*. Another copy then took five round trips to pay, where it had taken four.
- We meant to rest after a troubled head. But members that missed a head copy it and vote, so what hides votes for good is a later promise. That is now followed by a head.

## Appending

A head was one AES-GCM-SIV ciphertext, in which any change alters every byte. So no node could append to it.

| Option | Verdict |
|---|---|
| Choose 16 bytes of padding so that the tag, and with it the key stream, stays the same | 0.6.0 could read that. But it defeats the cipher on purpose, and shows nodes how the counters change. Not built |
| A signature for each addition | Members would store, copy and verify chains, beside liars. Not built |
| **Seal each addition by itself, and sign the whole value** | Chosen. A member joins the parts before it checks anything, so the Paxos rules, the stored form and copying are as they were |

**The price:** 0.6.0 cannot read such a head. So only a wallet with the fence appends, or one whose seed and store 0.7.0 has made. If such a wallet's words are given to 0.6.0, that asks to be upgraded and pays nothing.

A new request for appending would have slipped past 39 tests that drop each `Accept`. So one wrapper, `Abridged`, holds any request for a slot, and those tests look inside it.
It also lets answers leave out a head that the asker has kept, which every wallet gains from. And it lets a `Prepare` report the votes that it hides, so a copy that follows another's intent still pays in four round trips.

For each of 120 entries of 300 bytes, in virtual time, without the transport's headers (`an_entry_costs_its_own_bytes_however_long_the_head_is`):

| | Stays open: KB | `Accept` | Reopened, and reads first: KB | `Accept` | Of that, pages: KB |
|---|---|---|---|---|---|
| Level 1, with the changes above | 26.7 | 19 | 64.4 | 22 | 7.6 |
| Abridged answers | 26.7 | 19 | 41.3 | 22 | 7.6 |
| Also appending, with pages of 4 KiB | 15.5 | 15 | 28.3 | 16 | 6.3 |

A member still writes the whole value for each addition, which is up to two blocks of its disk. A standby also copies it whole, and it is about twice as long as before on average. Neither was measured.

## In the lab

`trace NAME --rate 6 --seconds 30 --seed 5101 | run - --nodes 40 --rtt-ms 80 --threads 2`, one run each, with no violation. The machine was crowded, so there are no times.
"After" has this page's changes with the wallet as it was, which still logged an `Ended` after each intent.

| | `calm`: before | After | `phones`: before | After |
|---|---|---|---|---|
| `Accept` | 29.4 | 28.6 | 105 | 77 |
| `Prepare` | 9.9 | 6.6 | 42 | 28 |
| `Peek` | 0 | 0 | 70 | 28 |
| Messages | 298 | 284 | 923 | 746 |
| Syncs | 58 | 54 | 167 | 132 |
| KB | 129 | 120 | 535 | 357 |

## The disk

**The log's share has not halved.** A page's entries lie on 21 disks, so an entry of 300 bytes takes 6.3 KB, and larger pages have removed nearly all that was above that.
A payment has two such entries. What is left is their size, and their number of copies:

| Option | Would leave | Why not |
|---|---|---|
| Two slots for a page | 2/3 | Any two stalled cells could hide a page, and a rescue is for just that case |
| Any two of three halves, by an erasure code | 1/2 | The same |
| Any two of four halves | 2/3 | It outlives two stalled cells, but takes 28 writes and a new format. Not built |
| Replace old pages by the state that they fold to | Far less | The words must restore the history, and a slot cannot be deleted |

## Not built: writes that wait for a sync

Pages are now 1.5 writes for each entry, and a `Clear` is 7 for each batch. Letting them wait could save those syncs, at 0.17 ms each, but not their turns.
It needs a mark on the request, and a timer of its own at the client, which would otherwise take the wait for a loss.

## What stands in the way

An intent is at its floor of 14 `Accept`, and a new run adds 14 `Prepare`. A run could skip those by keeping its ballot on disk, but two copies of one backup would then share it, which forks the log.
