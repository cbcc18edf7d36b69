# A new disk at a node's mount point blocked `nodes add`

**Found by** an independent tester (a model) of the fixes to the page and the operator's tools.

**How it showed.** An empty disk was mounted where a node had been. `nodes add` said to delete the node, which cannot be done to a mount point.

**Cause.** A regression of [an earlier fix](unmounted-node-vanishes-from-list-and-metrics.md), which took every such empty directory for a lost mount.

**Fix.** One that is itself a mount has not lost it. Comparing devices was tried first, and missed a bind mount.

**Test.** Only the tester's script, since ours mount nothing.

**Cost.** None.
