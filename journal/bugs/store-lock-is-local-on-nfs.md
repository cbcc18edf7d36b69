# On NFS, two machines could open one store

**Found by** a reviewer (a model), by reading. No NFS server was at hand, so neither the bug nor the fix has been shown on one.

**Cause.** The lock was an `flock` on the store's directory. Linux passes such a lock to an NFS server only for a regular file.

**Fix.** The store also locks `journal-0`, through the descriptor that it writes with, since SMB enforces locks against all others. The directory's lock stays: it guards the making of that file, and keeps earlier releases out.

**Test.** `a_store_is_locked_by_a_file_since_only_those_locks_reach_other_machines`.

**Cost.** One system call at each opening.
