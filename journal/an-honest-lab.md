# An honest lab

The lab's wallets had an easier life than a phone, so a change could look cheap by moving work to where nothing was billed.
The load `phones` bills that work. [The manual](../docs/lab.md#phones) says how it is played.

| Left out by the other loads | Why | In `phones` |
|---|---|---|
| The payer's turn at the log | It is taken in the prologue, and kept | Each wallet is closed after the prologue, and opened from its store |
| The parent's certificate | It is kept in memory from the prologue | The same |
| A second input | One coin covers any payment | The payer has two halves, and pays 60 to 90% of their sum |
| The recipient's record, and `Clear` | They are due after 40 to 60 s, when the run is over | A phone archives before it is closed, and the run waits |
| Key agreements | Wallets on a thread share one key | Each opening has a thread, a socket and a key |

## Counts for one payment

`trace NAME --rate 6 --seconds 30 | run - --nodes 40 --rtt-ms 80 --threads 2`, which is 0.15 payments a second for each node.
One run each, of a debug build, with 173 and 171 payments and no violation. The machine was busy, so there are no times.
A busy machine also puts more writes into one sync, so the syncs are the least steady figure.

| | `calm` | `phones` | Of that, opening two phones |
|---|---|---|---|
| **Messages** | **294** | **925** | **539** |
| **Syncs** | **57** | **161** | **27** |
| **Key agreements at nodes** | **0** | **64** | **55** |
| KB | 128 | 521 | 342 |
| `Prepare` | 10.7 | 42 | 45 |
| `Accept` | 29.1 | 98 | 58 |
| `Peek` | 0 | 70 | 73 |
| `List` | 29.8 | 67 | 82 |
| `Write` | 7 | 14 | 0 |
| `Settle` | 7.1 | 21 | 0 |
| `AwaitSettle` | 6.9 | 14 | 0 |
| `Check` | 0 | 14 | 0 |
| `Hint` | 3 | 6 | 0 |
| `Post` | 7 | 7 | 0 |
| `Clear` | 0.1 | 7 | 0 |
| `Locate` | 0 | 0 | 12 |
| Replies and pushes | 108 | 379 | 271 |
| Replication | 39 | 136 | −4 |
| Membership and reach | 46 | 50 | 1 |

The last column is a difference. A third run added, for each payment, two phones that were opened and paid nothing. They all
opened within 3 s, so the column overstates messages, by repeats and lookups, and understates syncs.

Release 0.6.0 (`42397439`) with the same change to its lab gave 917 messages, 162 syncs and 65 agreements. The table is from
`f705e67b` with that change. `2aed72dc`, which has later fixes, gave 937, 163 and 65, with 7 more `Accept`.

A trace of 189 payments, with offline, cold and reopened phones, ran on 24 nodes with liars, a kill and a partition. All
became final, with no violation.

## The estimate was too low

We had counted about 430 messages and 115 syncs, by adding the first four costs to `calm`. Where a kind of message shows them apart, they came out as counted:
21 `Prepare` for a turn, a `Write` and a `Settle` of 7 for the second input, a `Settle` of 7 for the certificate, and 7 `Clear`.
The count missed three things:

- **A wallet that has to take its turn has just been opened, so it also catches up.** It lists its inboxes, reads its log and has a
  head decided. With the turns, that is about half of all messages. Without the opening, 925 less 539 is near the estimate.
- **`calm` is no payment between phones.** Over half of its payments go to shops that stay online, so it bills only half of a
  recipient's turn and watches.
- **Replication costs 136 messages, not about 53.** We did not look into why it grows faster than the spends.

We did not trim the load to meet the estimate.

## Options

| Option | Why it lost |
|---|---|
| New wallets that import two coins | They skip the catch-up, and would come nearer to the estimate. But their logs are empty, and only a wallet's first run is like that. Not built. |
| One thread and key for each wallet, for the whole run | Nodes would agree the keys in the prologue. The product takes a new key in each run. Not built. |
| Open the payer when its payment is due | Every payment would then wait for the turn, so a wallet that takes it ahead and one that does not would look alike. A phone is opened 2 s ahead, and is told nothing. |
| Let the run go on for a minute, until the records fall due | That bills a minute of upkeep to a short run. |

A payment with two inputs took four round trips. With links so slow that 2 s are only two round trips, it took five, so what is not
ready does show in `final_ms`. We did not run a wallet that has been changed to take no turn ahead.

## Still left out

- A phone's own disk, its passphrase, and a gateway or a radio.
- Age. Each log holds one payment, and the routes are those of the prologue.
- Both inputs come from one parent that had one input. In daily use they have two parents, each with about two inputs and their certificates.
- A phone that is opened and pays nothing, and a recipient that is offline. A trace can give the latter with `claim_after_ms`.
- The key agreements that phones compute. Their CPU time is billed, but `key_agreements` counts only the nodes'.

One cost is forced: a phone always archives before it is closed. A wallet that left its records for its next payment would save
something in life, and nothing here.
