# The folder's sync

**The problem.** With 250 nodes on each 8-core machine and one disk, a commit took 3 ms when calm, and 80 to 100 ms once the machine was 75% busy.
We suspected that the rename of [`synced.N`](copied-stores.md#progress-in-a-name), the folder's sync, the inodes' times and the growing spare all queue on the file system's journal.

**Only the folder's sync matters, and it stays.** We found no way around it that keeps the promise about restored backups. The commit is unchanged.

## Measured

`experiments/commits/model.c` ran 125 writers on 4 crowded cores. Each burns 1.2 ms and commits 700 bytes, about 7 times a second. Variants take turns every 2 s.
The journalled ext4 lay on a loop device, whose flushes are slow. It ran twice, in opposite orders. Times are means, in ms.

| Commit | With a journal | Without | Sleeps, with; without | CPU with a journal, µs |
|---|---|---|---|---|
| A write and `fdatasync` into blocks that exist | 10.9, 9.7 | 2.8 | 2; 3 | 120, 112 |
| Also the growing spare and the head | 10.5, 9.9 | 2.7 | 2; 3 | 141, 138 |
| Also the length and the rename | 10.8, 9.9 | 3.0 | 2; 3 | 205, 197 |
| **Also the folder's sync: today's** | **31.2, 29.9** | **4.9** | 4.6; 6 | 272, 255 |
| That without the spare, the head and the length | 29.2, 26.5 | 4.1 | 4.1; 6 | 212, 199 |
| Sync the renamed file instead of the folder | 29.7 | 4.0 | 4.5; 6.3 | 245 |
| Start the frame's write, rename, and wait for both | 30.5, 24.8 | 3.7 | 3.2; 4.2 | 239, 215 |
| Both waits at once, on two threads | 23.0, 21.6 | 2.7 | 6.3; 6.9 | 294, 288 |

So the prize is two thirds of a commit with a journal, and two fifths without. The journal's commits took 12.5 ms each and ran back to back. A writer waits for the rest of one and for all of the next.
No time went into locking a transaction or into its ordered data, so the spare and the times hold nobody up.

Without a journal, three quarters of a commit was waiting for a core after each sleep. The lab's `committing` includes that wait.
The model did not reach 80 ms, and we did not run it on the machines that did.

## What would remove it

An answer needs two things on the disk: the frame, which a backup can bring back, and a sign that it cannot. Only the file system's own records are such a sign.
The sign must never be there without the frame, or an honest power cut looks like a restore. These were weighed on paper.

| Option | Counterexample |
|---|---|
| Sync the folder once a second, or just after the answer | A backup, a spend, a power cut and a restore. The name is the backup's again, so the key pays twice |
| The same, and after a new boot a journal that has changed since then means a copy | A power cut, and a container that runs `chown -R` as it starts. Every node of a group can be taken for a copy at once |
| The same, but go by blocks reserved past the journal's end, which `chown` leaves and truncation frees | A tool that writes in place without truncating passes |
| Sync the folder only if somebody has read it | Files that are copied from a snapshot were read unseen |
| Both waits at once, and accept a name that is one ahead | A backup that lacks the last sync and has no `synced.N` passes. A plain `cp -r` of a busy store often lacks that file, since it is renamed after the listing |
| Wait for the frame's write without a flush, and let the folder's sync flush both | No system promises that order. Without a journal the name can come first, which is a false alarm |
| Skip it for syncs that hold only notes or copies | A restored store would then lose notes unnoticed. An `Accept` needs it as much as a spend does |

One scheme may be safe: put the frame into an extended attribute of `synced.N`, and run both waits at once. A name that is one ahead then brings its own frame.
It would gain about a quarter. It needs a file system that commits the attribute with the rename, and a frame under 4 KiB, so it would be a second commit path. Not built.

## What follows

The roofline with today's promise is two flushes in a row.
What is left is to make fewer syncs, or to give fewer nodes to one file system.
