# On btrfs one flipped bit kept a node down

**Found by** an independent tester (a model), from other projects' public bug reports.

**How it showed.** Each start ended with "Input/output error", and named no file. The parity was whole.

**Cause.** btrfs, ZFS and a bad sector answer EIO where ext4 gives changed bytes. The store mended only changed bytes.

**Fix.** An unreadable page is read as zeros, and mended from the parity or the spare copy. That covers the records, the journals, the head, the list of files, the mark and `synced.N`.
The page is written whole, since the system would first read the rest of it. A journal with a bad page gives up all its pages when it is next reused.

An error that cannot be mended still ends the node and is no damage, since the disk may work again. It now names the file.

| Option | Why not |
|---|---|
| Write zeros over the page, and leave the rest to the code for damage | An error that passes would destroy good bytes. |
| Take an unreadable end of a journal for a sync that was cut short | After a power cut the head is behind, and completed syncs would be lost unseen. So `synced.N` must show that none follows, or the next frame's header must be readable. |

**Tests.** Three in `crates/store/tests/odd_disks.rs`, one of which tries every page of every file. On real btrfs, a bit was also flipped in the first and last pages of a journal and of a file of records. Each was mended.

**What is left.** A wallet's store has no spares, so only its records are mended. The shelf of departed seats has no `synced.N`, so the page at its journal's end is not.

**During a sync.** A sync that met a bad page of its journal ended the node. It now writes whole pages, and takes the earlier frames of the first from the spare copy.
`a_sync_writes_over_an_unreadable_page_of_its_journal` failed before.
