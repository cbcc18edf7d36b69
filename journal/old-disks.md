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
| **Start the write, and let the folder's fsync cover it** | Chosen. In 10 images of an ext4 disk, each taken 0.5 s after a payment, the new bytes were there. No system promises that. |

**Cost.** One more page is written for each sync. On a busy shared machine, the median of 1,500 syncs was 404, 415 and 516 µs before, and 489, 608 and 511 µs after.

## What names a file

| File system | Birth | Handle | So |
|---|---|---|---|
| ext4, XFS, ZFS, NFS, overlayfs, tmpfs | Counts, if given | Lasts, if given | The birth decides, and otherwise the handle. Shrinking ext4 changes handles. |
| btrfs, NTFS | A snapshot keeps it, or a new file inherits it | Lasts | The handle decides. |
| FUSE, 9p | Counts, if given | New at each mount | The birth decides, and otherwise the inode and the time of change. |
| SMB, FAT, exFAT | Inherited, or set by tools | None that lasts | No new node. |

Only ext4, btrfs and mergerfs were run with nodes. The rest is from what we know of them. tmpfs is let through, since its loss leaves an empty store, which is safe.

**A wrong guess.** We first went by the inode alone on mergerfs. `rsync -a --inplace --delete` then passed on 4 of 4 nodes: it deletes `synced.N`, and the new one gets the same inode.
A hard link would keep the inode taken, but `rsync -H` restores the link too. So there the file holds the time of its last write, and may not have changed over 2 s later. No tool can set that time back.

## What is left

A snapshot of a whole disk, a backup that an earlier release has accepted, and a false `moved`. A tool that both renames and rewrites the live file passes too, though we know of none.
On mergerfs, so can a backup that 0.6.0 left, since it holds no time, and one that is put back within 2 s.
