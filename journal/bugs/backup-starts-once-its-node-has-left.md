# `nodes run` starts a backup once its node has left

**Found by** an independent tester (a model) of the fixes to stalls and services.

**How it shows.** `3.bak` is left alone while `3` runs. After `nodes leave 3` it is started, and takes the seat back. `nodes add --total` counts it as a node.

**Cause.** [Only directories that open](backup-folder-displaces-its-node.md) hold a key, since a new node may rightly reuse the seat of one that has left.

**Fix.** Every directory with a key has a claim to it, whether or not it opens. An original store comes first, then an unmarked one, then a node that has gone, and a copied store last. `nodes add` skips the same copies as `nodes run`.

**Tests.** `the_backup_of_a_node_that_has_left_is_not_started`, and `nor_is_that_of_a_node_with_a_mistake_in_its_settings`, which was written with the fix.

**Cost.** A node whose store was copied without `node moved` is not started beside a left directory of its seat. `nodes list` names that.
