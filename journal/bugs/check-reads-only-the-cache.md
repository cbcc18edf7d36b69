# The background check read only the page cache

**Found by** an independent tester (a model), from other projects' public bug reports.

**How it showed.** Five pages of one file rotted on the disk, with a pass after each. None was seen, and after a new mount the store was set aside.

**Cause.** Each pass kept the files cached for the next.

**Fix.** The check drops a file from the cache before it reads it: records, parity, the head, the list of files, and the journals' frames. A journal's last page and its padding stay, or the next sync would have to read them.
`O_DIRECT` lost on paper: it needs a second descriptor, which [SMB refuses](own-lock-ends-a-node-on-smb.md), and some file systems lack it.

**Test.** `the_check_reads_the_disk_and_not_the_cache`, in `crates/store/tests/odd_disks.rs`.

**Cost.** A pass reads 1 MiB a second from the disk, and each file is out of the cache while it is read. The spare copies are not checked, and ZFS keeps a cache of its own.
