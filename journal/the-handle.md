# One handle on a wallet

## The problem

A Rust program could not hold a wallet. `Wallet` is an `Rc` on a single-threaded executor, with no I/O. The code that
opened a folder, asked for a passphrase and drove a socket was private to the command line, and printed to standard
error. The way in from another thread was private to `serve`. An application had to copy both, or talk HTTP to itself.

## Where the wallet runs

| Option | For | Against |
|---|---|---|
| Make `Wallet` `Send`, with locks | No thread of ours | Every `RefCell` becomes a lock, and somebody must still drive the socket. The simulator replays because one executor orders every task |
| A future that the application's runtime drives | No thread of ours | It needs that runtime's sockets and timers, so one adapter for each. The wallet's fsync would block a worker |
| **A thread of its own, and a queue of closures** | `serve` already worked so. The wallet does not change | One thread hop each way |

Only the third was built. The first two fail on what is asked, any runtime and no change to the payment's path, and not
on speed.

The queue's end at the wallet is separate from the thread, so all three users pay through the same code. A program
gets a new thread. `serve` and the command line serve the queue on the thread that they have. A command stays offline,
since going online would watch every inbox and split coins for a process that ends at once. Its other steps, such as
payouts and minted ids, use the session beneath the handle directly.

Closures, and not an enum of requests, keep the handle thin. `new_id` and `prepare` came later, and took three lines each.

## One reply for threads and for async code

We weighed two sets of methods, `pay` and `pay_blocking`, against one `Reply` that is a future and has `wait`. One set
is half the surface. A call starts when it is made and not when it is polled, so a plain thread can start 4,096
payments and then wait, and they share transactions. Opening gives a reply too, because Argon2 and a locked folder
would otherwise block a runtime's worker.

Things that the first draft had wrong:

- **`sync` with every node paused took about a minute to fail,** whatever the patience. A plain timeout is wrong too,
  since a long history may rightly take longer. So a sync that lasts over a second reads a random key now and then, and
  ends if no group answers for the whole patience. Asking the seeds was tried first, and dropped on reading: a wallet
  whose seeds have left would call a healthy network down.
- **A call failed before the folder was free,** so a program that opened it again on `Stopped` could be refused by
  itself. Calls now fail after the lock is released, and a closing wallet marks the lock as worth waiting for.

## The cursor

| Option | Fails when |
|---|---|
| The entry's number | A store is rebuilt. That happens by itself after damage, and may change the order: `A B` becomes `C A B`, and a reader at 2 misses `C` and gets `B` again |
| The number and that entry's key | `A B` becomes `C B A`. The check passes, `C` is missed and `A` repeated |
| The number and a random name of the store | An old backup has the same name and another history. And every restore would void every cursor |
| **A count, and the sum of the hashes of the keys behind it** | Never silently, short of a 128-bit collision |

The sum does not depend on order, so a reader that was up to date keeps its cursor through a restore. It is a sum and not
an XOR because payers influence keys, and a set with a given XOR is a linear system. The price is one pass over the history
when a reader starts, which `serve` makes too. Storing the sum with each entry would spare that, but changes the store and
adds work to every payment. A cursor that does not match is an error: from a sum nobody can tell which payments to replay.

## What it costs

`experiments/the-handle/measure.py`: 60 payments with ids, one after another, on 7 nodes over loopback, with no
passphrase. These are development builds on 32 cores at a load of over 120, so read the counts and not the milliseconds.
Times are the range of three medians. Fsyncs are all of the payer's, with start-up and background work, for each payment.

| Build | `send` | `serve` | Handle |
|---|---|---|---|
| Just before the handle | 63–66 ms, 6.4 fsyncs | 55–64 ms, 6.1 | |
| Just after | 65–67 ms, 6.4 | 58–63 ms, 5.9 | 39–44 ms, 3.2 |
| With the later work on ids and lookups | 56–60 ms, 6.5 | 50–53 ms, 5.4 | 32–42 ms, 3.1 |

The move changed nothing that this can see. The handle is quicker than `serve` because it replies when the payment is saved,
where `serve` also waits for the archive. The handle leaves that to the background and to `close`. If the disk is lost
in between, the money and the id are safe, and a restore learns whom it paid only from a repeat of the call.

## Packages

- Cargo cannot inherit a dependency's version from the workspace's, so the number stands once for each crate, all in the
  root manifest. The versions are exact, since the crates share a wire format and have no stable interface between them.
- A bare `cargo package` takes in the lab. We gave the lab's crates versions to try it, and Cargo still refuses: a crate
  with `publish = false` is not offered to those that depend on it. Making the lab publishable was not worth that.
- Cargo's own check builds each package separately, and runs nothing. CI unpacks them all and builds once. That took
  12.5 minutes of CPU with a build folder of its own, and takes 2.2 with the checkout's dependencies and our own crates
  unoptimised.
- A package loses the workspace's profile, overflow checks included. The manual gives the settings to copy.
