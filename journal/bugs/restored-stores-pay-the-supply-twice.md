# Without birth times, restored stores paid the supply twice

**Found by** an independent tester (a model) of spends.

**How it showed.** On ext4 with 128-byte inodes, seven stores were backed up, run once and restored. All served, and the supply was paid twice. A build for musl saw no birth times on any file system.

**Cause.** The mark fell back to inode numbers. Each mark frees the inode of the last, so after a start and a stop the backup's number was back.

**Fix.** The file that [follows the store's progress](backup-restored-in-place-pays-twice.md) is known by its birth time, or else by its handle, which includes the inode's generation.
Birth times come from `statx` on every Linux build. On a file system with neither, no new node is made, and `status` tells an existing one to move.

**An attempt on paper.** `FS_IOC_GETVERSION` gives the generation too, but NFS and tmpfs lack it, and it needs unsafe code of ours.

**What is left.** A backup that 0.5.0 wrote, put in the place of a deleted store with no birth times, looks exactly like a store that has yet to be upgraded.

**Tests.** `there_the_handle_tells_two_uses_of_an_inode_apart`, and `crates/store/tests/restores.rs`. Only the tester's script mounts such a file system. No musl build was run.

**Cost.** None beyond that fix's.
