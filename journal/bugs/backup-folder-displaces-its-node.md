# `nodes run` started a backup in the place of its node

**Found by** an independent tester (a model) of public machines.

**How it showed.** After `cp -a nodes/3 nodes/3.bak` and a crash, the backup took the port, and the real node stayed down.

**Cause.** The supervisor started every directory with a seat, and compared no keys.

**Fix.** Of directories with one key, it starts the one whose store is the original, or else the first by name. `nodes list` names the others, and says to move them out.

**A suspicion that is none.** Once a backup has run, the real directory is stale and does not look copied. But a copy serves only as a new incarnation, and a disk that finds one that it never asked for acts as an empty one.

**Test.** `of_two_directories_with_one_key_only_the_one_that_last_ran_is_started`.

**Cost.** The supervisor reads each node's key and mark whenever one is due to start.
