# A backup without a store took its node's seat back

**Found by** an independent tester (a model) of the fixes to the page and the operator's tools.

**How it showed.** After `node leave`, `nodes run` started a copy of that directory which lacked `store/`.

**Cause.** [The earlier fix](backup-starts-once-its-node-has-left.md) knew a backup only by its store.

**Fix.** A node that has gone holds its key against any directory of its own tenancy, and against none of a later one.

**Test.** `a_node_that_has_left_keeps_down_no_successor_that_has_lost_its_store` was extended with the fix.

**Cost.** None.
