# A left node's folder kept its successor down

**Found by** an independent tester (a model) of the fixes to the page and the operator's tools.

**How it showed.** A seat passed to a new node of the same folder, which was moved and later lost its store. `nodes run` did not start it, and `nodes add` bought a ticket.

**Cause.** A regression of [an earlier fix](backup-starts-once-its-node-has-left.md), which took any copied or missing store for a backup.

**Fix.** A node that has gone never holds its key against a later tenant.

**Test.** `a_node_that_has_left_keeps_down_no_successor_that_has_lost_its_store`.

**Cost.** None.
