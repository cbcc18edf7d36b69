# A backup folder ran while its node's disk was missing

**Found by** an independent tester (a model) of stores and the operator's tools.

**How it showed.** `nodes run` started before the disk of `nodes/1` was mounted. It started `nodes/1.bak`, which then kept the real node out.

**Cause.** [A backup is told by its key](backup-folder-displaces-its-node.md), and the missing node's could not be read.

**Fix.** `run.json` keeps the key with which each node was last started. A node that cannot be read holds that key until its link or folder is deleted.

**Option.** Starting no copy while any disk is missing needs no state, but lets one dead disk keep other nodes down.

**Test.** `services::nor_that_of_a_node_whose_disk_is_missing`.

**Cost.** None.
