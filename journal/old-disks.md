# Old disks, after 0.6.0

**The problem.** Four kinds of restore passed [the tests of files](copied-stores.md), and paid twice. Three wrote a backup of 0.5.0 in place, and one used a tool that tracks renames.

## No guess about 0.5.0

Release 0.5.0 leaves nothing that a backup cannot bring back, so [no rule tells all its honest stores from restored ones](bugs/backup-without-times-passes-at-the-upgrade.md). Release 0.6.0 guessed by the files' times, and erred both ways.
Now a store is a copy if its mark is of 0.5.0, or if `synced.N` is missing or behind the head. A false alarm costs a new incarnation or a command, and a missed one the currency.

| Option | Result |
|---|---|
| A count of syncs in the user's state directory | Tried by a designer (a model) on seven real nodes. It paid twice after a restored home folder, and after going back to 0.6.0. |
| Go by `synced.N` alone | It passes a backup from just before going back to 0.5.0, if the tool leaves the mark. The mark's last slash shows who made it. |
| Sync before every mark, so that `synced.N` exists | Each caller must remember it, and a node marks before its first turn. So the file is made when the store is opened instead. |

The tests of times are deleted, and so is all that let 0.5.0 move a store in between. One false alarm returns with that: a copy that crashes in the middle of its first mark stays a copy.

## The number in the file

The bytes of `synced.N` now change with each name, so no tool takes the live file for the backup's.

| Option | Result |
|---|---|
| Append the number, and cut it off at each mark | 0.6.0 refuses further bytes, so going back after a crash would make copies. |
| **Put it where 0.6.0 has the head's inode** | Chosen. That release goes by the head's birth. Seven nodes were killed, run on 0.6.0, killed and upgraded, and none was a copy. |
| Leave the write in the cache | A power cut would bring back the bytes that a backup has. |
| Sync it | A third wait for the disk in each sync. |
| Start the write, and let the folder's fsync cover it | Chosen at first. In 10 images of an ext4 disk, each taken 0.5 s after a payment, the new bytes were there. No system promises that. |

That wrote one more page for each sync. A tester also found that btrfs lost those bytes in a power cut, and that `rclone` can track renames by size alone.

**So now the length changes instead.** 0.6.0 reads only 512 bytes, so the trace is padded to that, and a hole follows it. The hole grows by a byte with each sync.
Every 4,096 syncs the number is written and the hole starts again, which keeps backups small. ext4 and XFS log the length before the rename. Elsewhere the file gets an fsync of its own.

| For each sync, on ext4 | 0.6.0 | Write the number | Grow the hole |
|---|---|---|---|
| More system calls | 0 | 6 | 5 |
| Writes to the disk | 4 | 5 | 4 |
| CPU, in µs | 30, 31 | 45, 45 | 37, 39 |

These are two runs of 150 syncs by a C model, on a loop device in memory, on a busy machine. The last column's model lacks a `pread` and an `fstatfs`. On XFS the writes were 3, 4 and 3.
In images taken just after the folder's fsync, ext4 and XFS had the new bytes or length 5 of 5 times, and btrfs 0 of 5.

## What names a file

| File system | Birth | Handle | So |
|---|---|---|---|
| ext4, XFS, ZFS, NFS, overlayfs, tmpfs | Counts, if given | Lasts, if given | The birth decides, and otherwise the handle. Shrinking ext4 changes handles. |
| btrfs, NTFS | A snapshot keeps it, or a new file inherits it | Lasts | The handle decides. |
| FUSE, 9p | Counts, if given | New at each mount | The birth decides, and otherwise the inode and the time of change. |
| SMB, FAT, exFAT | Inherited, or set by tools | None that lasts | No new node. |

Nodes were run on ext4, XFS, btrfs, tmpfs, overlayfs, and three kinds of FUSE. The rest is from what we know of them. tmpfs is let through, since its loss leaves an empty store, which is safe.

**A wrong guess.** We first went by the inode alone on mergerfs. `rsync -a --inplace --delete` then passed on 4 of 4 nodes: it deletes `synced.N`, and the new one gets the same inode.
A hard link would keep the inode taken, but `rsync -H` restores the link too. So there the file holds the time of its last write, and may not have changed over 2 s later. No tool can set that time back.

## What is left

A snapshot of a whole disk, a backup that an earlier release has accepted, and a false `moved`. A tool that both renames and rewrites the live file passes too, though we know of none.
On mergerfs [a few more do](bugs/inode-only-disks-err-both-ways.md).
