# A wallet with walls

## The problem

`Wallet` was one struct with 435 methods over 31 shared fields, and about 50 pairs of its modules called each other. The fold
called up into transfers, orders and claims. A comment said that only the fold writes the logged tables. One signal woke every waiter.

## The choice

[The manual](../docs/wallet.md#the-code) has the layout. It came in three steps.

Each was checked by its traffic. With `THISTLE_HISTORIES=FILE`, every virtual world writes its count of messages and bytes, and a
fingerprint of each message's time, ends and size. The wallet's tests ran before and after, on the same parent.

| Step | Tests compared | Worlds | Tests that differ | Lines added | Of those, code |
|---|---|---|---|---|---|
| The crate `books`, one list of tables, and events | All 494 that have a world | 1,653 | 0 | 527 | 162 |
| `Context` and eight parts | The 383 quickest | 860 | 0 | 636 | 257 |
| A signal for each part | The 383 quickest | 860 | 6 | 52 | 47 |

The rest of the lines are imports, comments and blanks. **So the wallet grew by 5%, and the aim was no growth.** The fingerprint sees
no message's contents. The format pins moved to `books`, byte for byte. No step was meant to gain speed, and none was timed.

The last step cannot keep every history. Waiters of different signals wake in another order, and one that reads the books now wakes at the
write, not at the next notice. Five of the six tests send the same number of messages and bytes. The sixth, an old wallet's stored order, sends 4% more.
To find a missing signal, a build also woke every waiter at every signal, and reported any that this set free. It reported none in 479 tests.
In that build, one test of handovers failed with a payment of 22.5 round trips, so that test depends on the order of wakes.

## What the design had wrong

- **"A lower part never calls a higher one."** Three waits need an answer from above: the import before any record, the look for money
  that an order lacks, and whether a search has ended. An event with a reply would take another task, and so change every history. They are
  methods of the trait `Above`, beside the events.
- **`old` has about 15 calls, not four,** and is no `Option`. They fall into the design's four groups, but differ in what they wait for, and
  merging them changes behaviour. `payout/old` stays with payouts, since it works on a run's file and results.
- **`transfers` lies below `old`,** which finishes old transactions and posts old notes.
- **More than the fold of a record writes logged tables:** a store's upgrade, a watch-only copy's preview, the preview of old payouts, a
  rescue, and a join's ticket. All now lie in the module `fold`, and a test lists them.
- **`books` depends on the crates `client` and `log`,** for stored types such as `Cursor`, `Stalls` and `NoteId`, and for the keys of the log that
  the pins hold. A test keeps `Client` and `async` out.
- **Many changes notified nobody,** and their waiters lived on others' notices: a doubt about being up to date, a reading's length, a coin that is trusted.

## Options that lost

| Option | Why |
|---|---|
| Each part dereferences to the next lower one | No call changes, but no call shows whose it is, and receiving would lie above paying or below it. Not built |
| Hand-written constructors, and full result types | 260 more lines than the macro `part!` and one alias |
| The same alias in `books` | It saved about 45 lines, and touched 43 files |

## What is next

`Receiving` needs only `Old` and `Context`, and says all else by notices, so its inquiries can move to other threads. The certificates
and the inboxes' keys are private to `Context`. Events wait in the books until they are taken, so a batch can be folded before any is delivered.
`Event::Decided` and `Event::Dropped` have handlers that read the books, and would then read later ones.
