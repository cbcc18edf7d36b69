# `nodes run` starts a backup once its node has left (open)

**Found by** an independent tester (a model) of the fixes to stalls and services.

**How it shows.** `3.bak` is left alone while `3` runs. After `nodes leave 3` it is started, and takes the seat back. `nodes add --total` counts it as a node.

**Cause.** [Only directories that open](backup-folder-displaces-its-node.md) hold a key, since a new node may rightly reuse the seat of one that has left.

**A fix, not built.** Let a directory that has gone hold its key against stores that are copies of its own.

**Test.** `the_backup_of_a_node_that_has_left_is_not_started` is marked as expected to fail.
