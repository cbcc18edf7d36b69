# On SMB a node's own lock ended it

**Found by** an independent tester (a model), from other projects' public bug reports.

**How it showed.** Under a library that applies SMB's rule for locks, each start ended with "Permission denied".

**Cause.** The store [locks `journal-0`](store-lock-is-local-on-nfs.md), and the background check read that through a new descriptor. SMB enforces a lock against all others.

**Fix.** The check reads through the store's own descriptors. Locking an empty file instead would not have kept out 0.6.0 on another machine.

**Test.** `the_check_works_where_a_lock_keeps_out_other_descriptors`, in `crates/store/tests/odd_disks.rs`. No real share was at hand.

**Cost.** None.
