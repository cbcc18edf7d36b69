# A wallet in a browser

The wallet was a Linux program that needed UDP, and its page needed a server that held the seed. So a holder with only a phone could not use Thistle.
[Gateways](gateways.md) removed the need for UDP. What was left was to run the wallet on the device, without a second copy of its rules or its screens.

## Where to cut

| Option | Outcome |
|---|---|
| Compile the whole server, with its router | Not built. Its books, clerk and timers need threads, and a holder would store each payment twice for invoices that it does not have. |
| Export the wallet's methods, and write a page for those | Not built. The page's care about unknown outcomes took many bugs to get right, and would exist twice. |
| **Have a Worker answer the page's own API calls** | `teller` has the rules behind the routes, with no I/O. The page takes a *host*: `fetch` for a server, `postMessage` for a Worker. Only the status, the history and the wait for news are the browser's own. |

`embed` was not split: `Handle::open` must stay in the crate that defines `Handle`. Its modules that need files ask for Unix instead.

## Choices

- **The store** is in memory, with a journal in the origin-private file system, whose calls are synchronous in a Worker. So `Store::sync` means what it does on a disk, which IndexedDB cannot offer.
  It shares the disk store's frames. Compaction alternates between two files and needs no rename. Keys and cancels have stores of their own, since the network cannot rebuild them.
- **No keys are stored until the words are confirmed.** A stored wallet with an "unconfirmed" flag would be one more state, and every screen would have to heed it.
- **QR codes are read in Rust,** for 27 KB, because `BarcodeDetector` is missing from many browsers. That runs in a second Worker, so a picture can neither stall the wallet nor share its memory.
- **The screens stay one column,** with links at the foot. Tabs would hide a waiting payment from whoever is about to send it again.

## Numbers

Playwright drove headless Chromium 156 against a release devnet of 12 nodes, through a TCP relay that counted and delayed bytes. CPU is the renderer's threads' time.
Each row is one run of 30 payments, half a second apart, on an AMD EPYC at a load of 90 to 140 on 32 cores. So the times are rough, and the bytes are not.

| Build | Median wait, ms | With 80 ms to the gateway | Worker's CPU, ms | Page's CPU, ms | KB up, down |
|---|---|---|---|---|---|
| `opt-level = "s"` | 123 | 401 | 49 | 93 | 102, 90 |
| `"z"` | 86 | 400 | 45 | 68 | 98, 82 |
| `"z"`, and the page is not woken for an order's first second | 59 | 370 | 30 | 44 | 88, 53 |
| **The same, with the three fixes below** | 67 | 390 | 32 | 46 | 87, 52 |

The wait is four round trips, of which the first checks that the log answers, so that a payment made in an outage can be cancelled.
At first each step of an order woke the page, which then confirmed its balance with the network. A served page does that every second, and here it waits 10 s unless something changes.
An idle minute took 136, 105 and 286 KB in the runs of the first, third and last rows. The last was not explained.

| WebAssembly | Bytes | With gzip |
|---|---|---|
| `"s"`, without LTO | 5.11 MB | 1.71 MB |
| `"s"` | 3.81 MB | 1.48 MB |
| **`"z"`** | 3.34 MB | 1.36 MB |

`"z"` was no slower that these runs could show, since the cryptography keeps level 3. Most of the code is the wallet's async functions and the generics that they instantiate.
Unlocking took 0.6 s until a confirmed balance, and 64 MiB for the passphrase. A payment from 900 coins took 70 s and 50 MB, at a gateway's default rate.
Restoring 66 payments took 0.65 s, with the passphrase.

## Kills

The whole browser was killed at 30 random moments of a payment, and started again with no gateway in reach. It showed the payment as waiting 21 times, as sent once, and not at all 8 times.
The recipient ended with exactly 22. With its storage full, the wallet stopped and said so, paid nothing, and opened whole once there was room.
Firefox 157 restored a wallet of Chromium's from a file with only named seeds, paid twice and reopened it.

## What was wrong at first

- The page called a payment sent once the history had it, though its recipient's inbox might still lack the note. A server goes on telling, but a holder who reads "Sent" closes the tab,
  and with that inbox cut off the recipient then saw nothing. Such a payment is now shown as paid and untold until its order ends.
- The payment in doubt was kept in `localStorage`. After 6 of 30 kills that was seconds old, so the form told of an earlier payment. It is now in the wallet's files, at two more syncs a payment.
- `bufferedAmount` was taken for the whole queue to the gateway, but it leaves out the kernel's. So the wallet now keeps at most 128 KiB unanswered. Receiving 1,000 coins and paying from 900 took:

| | Payment, s | MB up | Connections |
|---|---|---|---|
| Before, in three runs | 67 to 85 | 77 to 88 | 7 to 10 |
| After, in two | 67 to 70 | 59 | 2 |
| A served wallet through the same gateway | 64 | 47 | 2 |

What is left is the payment's own size, at the gateway's rate. `send` made the same payment with 15 MB, and why a running wallet sends three times that is not known.

## Not done

No phone, Safari, real camera or `wss://` was tried. Bundles are not signed, and their build is not shown to be reproducible. A holder cannot add a gateway.
