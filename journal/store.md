# The store

## The problem

A node signs only for what is on its disk, so a store that forgets a completed sync, or serves changed
bytes, turns an honest node into one of its group's two liars without anyone knowing. Beyond that it
needs tens of millions of records in flat memory, dozens of nodes on one core, a quick restart, and
little CPU for each record. A spend is written twice within a second: with its witness, then without.

## What was tried

Three libraries, and our own journal in front of `lsm-tree` (the tree inside fjall). The last was built
first, on a guess that no library would report a lost tail. The others were then run against it with
`experiments/stores`, with 2 to 4 MiB caches.

Damage to the middle one of 100 synced records:

| | journal + lsm-tree | fjall 3.1 | heed 0.22 | redb 5.0 |
|---|---|---|---|---|
| One bit flipped | reported | reported | **wrong value served** | **wrong value served** |
| File zeroed from there on | reported | **50 records gone, no error** | reported | **panic** |

Cost with 1 million records. One run each, on a shared 32-core AMD EPYC VM with ext4 while builds were
running. The same binary varied by up to 2.4 times in the row for commits of 1, and by nearly 4 times
for misses, so only large gaps mean anything. CPU is for all threads.

| | journal + lsm-tree | fjall | heed | redb |
|---|---|---|---|---|
| Fill, CPU µs a spend (two writes) | 14 | 20 | 35 | 32 |
| Fill, seconds | 9 | 10 | 47 | 54 |
| CPU µs a spend, commits of 1 / 16 / 256 | 188 / 37 / 17 | 135 / 34 / 19 | 314 / 64 / 45 | 204 / 46 / 34 |
| Read that misses / hits, CPU µs | 5.9 / 11 | 24 / 58 | 1.9 / 1.5 | 2.7 / 2.8 |
| Scan of 1,000, CPU µs | 629 | 382 | 143 | 234 |
| Disk bytes for 332 of key and value | 487 | 466 | 610 | 601 |
| Peak RSS while filling, MiB | 17 | 41 | 588 (2 of heap) | 9 |
| Idle after a restart: MiB, threads | 4, 1 | 12, 3 | 3, 1 | 8, 1 |
| Opening after a crash, ms | 38 | 123 | 0 | 395 |

The two trees' disk figures depend on whether the fill ends in the middle of a merge: other runs gave
366 and 355. fjall's filters were left unpartitioned, which probably explains its reads.

Ours alone, as it grows (the largest under a machine load of about 70):

| Records | 1 million | 10 million | 33 million |
|---|---|---|---|
| Fill, CPU µs a spend | 14 | 22 | 32 |
| Read that misses / hits, CPU µs | 5.9 / 11 | 15 / 21 | 34 / 64 |
| Disk bytes a record | 487 | 349 | 348 |
| Peak RSS while filling, MiB | 17 | 19 | 22 |
| Opening after a crash, ms | 38 | 27 | 116 |

At 33 million the store was still merging what the fill had left, 15 s after opening and through the reads.

## The choice

The journal in front of `lsm-tree`. It is the only one that reported both kinds of damage, it writes at
half the B-trees' CPU, and it has no threads when idle. It pays with slower reads and scans, and with
about 800 lines of our own. fjall with a witness file of ours would have closed its one hole too, and is
the fallback; it took more than twice the memory.

- **The head file.** A journal alone cannot tell a sync that was cut short from a completed one that was
  damaged later. After each sync we write its number to a second file, without syncing that. It can lag
  but never lead. What remains is damage to the very last sync together with a power cut.
- **Journal size.** 4 MiB peaked at 25 MiB of RSS for 12 µs a spend; 2 MiB at 16 MiB for 14 µs. We took 2.
  Merging after 16 flushes into 8 MiB files, in place of 8 and 16 MiB, gained nothing at 10 million
  records (22.8 µs against 21.5).
- **`lsm-tree` writes a checksum of its list of files and never reads it,** and starts empty if the list
  is missing. We check both before opening.

## Our own table of recent writes

A profile of `saturate` put `lsm-tree`'s skip list first among the store's costs. It keeps both versions of
a spend, each in allocations of its own. Recent writes now stay where they already are, in the journal's
frames, under a B-tree of keys, and a flush writes the survivors straight to a file. Three alternating runs
on a very busy machine (the tables above are from before this change):

| | Skip list | Frames and B-tree |
|---|---|---|
| `fill` of 300,000, CPU µs a spend | 16.5, 16.7, 17.8 | 9.5, 8.3, 9.6 |
| Its peak RSS, MiB | 16, 16, 16 | 11, 12, 14 |
| `saturate --nodes 7`, node CPU µs a spend | 556, 566, 545 | 509, 540, 531 |

It costs about 130 lines, and uses `InternalValue`, which `lsm-tree` exports but does not document, so the
library is held to 3.1.

## Keeping merges out of the way

- **Small syncs.** `lsm-tree` syncs a 16 MB file at once. In a Python model with 9 journals and 100 MB/s of such files, a
  journal's sync had a p99 of 0.8 ms alone, 3.5 ms beside them, and 1.0 ms when they were written out 256 KiB at a time.
  On a noisier disk, `fdatasync` did that as well as `sync_file_range` (4.0 to 4.9 ms, against 5.9 to 6.7 without steps), and
  needs no unsafe code. In a repair on 8 cores [no gain showed](long-cells.md#the-pace).
- **Our own list of files.** The library blocks reads while it syncs its manifest. Of 40,000 reads during 400,000 writes,
  43, 13 and 23 took over 2 ms, and 1, 2 and 1 with our list. A repair's p99 did not improve in the one run of each. It
  costs about 120 lines on undocumented parts of the library.
- **Smaller files** were tried and dropped. A repair's pattern wrote each byte 7.5 times with 16 MiB files, 7.2 with 8 and
  6.1 with 4. Random writes gave 13.1, 10.2 and 11.0, but a read that misses took 5.6, 8.5 and 7.7 µs.

## On a real node

This count is from release 0.2.0. [leftovers.md](leftovers.md) has a later one, and what was cut.

In one node's store after 29 s of the `market` trace, 17,440 spend records averaged 307 bytes with their keys
(median 263). The tree adds 11 to 17 bytes to each.

We guessed that most slots would go when their coins were spent. But the wallets' archive pages are slots, and stay. One
store after 90 s of `market` and a last sync of all wallets, in bytes of keys and values for each of its 22,678 spends:

| Spends | Slots | Clearances | Marks of cleared notes | In all |
|---|---|---|---|---|
| 303 | 418 | 37 | 22 | 780 |

The log is extra, and stops growing at about 35 MB. So short a run makes many small pages, and a longer one was not measured.

Nothing there can be retired. A coin's slot already goes with its spend, an id's slot is what makes it pay once, and the pages are
all that a restore has for addresses and memos. By their encodings, a payment with one input and no memo leaves:

| The payer's record | The recipient's | A page's own bytes, at each of the two | A clearance of one note, and its mark |
|---|---|---|---|
| 252 | 94 | 173 | 215 |

Busy wallets share the last two among up to 128 changes. These were weighed on paper, and none was built:

| Option | Saves, of 780 | Why not |
|---|---|---|
| A tighter record: short integers, no transaction id | About 45 | Pages stay for ever, so every wallet would have to read both forms. |
| No marks: search an inbox's clearances | 22 | A post to a busy shop would scan its whole past. |
| Let marks and clearances expire | 59 | A laggard would bring notes back, and safety may not rest on a clock. |
| Write pages less often | Most of the pages' own bytes | A lost disk would lose more addresses and memos. |

The reading did find a fault. These slots counted against the fixed quota that sets the toll. At 418 bytes for each of 33
million spends a year, the toll would have started to double every two weeks after two months. Each saved spend now makes
room for 1 KiB. A flooder gains that room only by saving spends, which take 313 bytes each anyway.

With 10 million copies of a real record put in its store (on a memory file system, so no disk reads), a node
that was killed answered again after 88, 77 and 62 ms, in 15 MiB.

## Wrong guesses

- The first comparison ran all four engines at once, and showed 187 µs of CPU for each of our syncs. We
  blamed the page cache and tried `O_DIRECT` in a small C program: 30 to 33 µs a sync against 33 to 39.
  The cost came from sharing the disk. That program did confirm that padding the file beforehand
  halves the cost (appending: 63 to 72 µs).
- We took the rewrite of the 28-byte head for atomic. The full-disk test on a real node, which lets half of
  a write through, happened to strike that write, and a good store was called damaged. The head is now kept twice.
- We expected fjall to drop everything after a flipped bit. It reports that, and drops only after a tear.
