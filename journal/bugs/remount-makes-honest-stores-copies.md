# On mergerfs each mount made an untouched store a copy

**Found by** an independent tester (a model), from other projects' public bug reports.

**How it showed.** Three of seven nodes kept their stores on mergerfs. After a clean stop and a new mount they said "the store is a copy", and no payment went through.

**Cause.** Without birth times, `synced.N` named itself by its file handle. FUSE deals new handles at each mount.

**Fix.** [A table says what each file system keeps](../old-disks.md#what-names-a-file). Where that is only an inode, the file also holds the time of its last write.
No new node is made on a file system that keeps too little, and the error names it.

**Tests.** The unit tests of `identity.rs` and `trace.rs`. No test mounts anything, so the table's numbers were checked only by runs: FUSE, btrfs and ext4.

**Cost.** On such a file system, one more fsync for each sync, and `chown` makes a stopped node's store a copy.
