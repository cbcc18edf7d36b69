# A node whose mount point was empty vanished from the list

**Found by** an independent tester (a model) of the core and the operator's tools.

**How it showed.** A node's directory was a mount point, and was not mounted after a reboot. `nodes list` left it out and exited 0, and the metrics lacked it.

**Cause.** Only a dangling link counted as a missing disk.

**Fix.** `nodes run` notes the names that it has found in `run.json`. An empty directory of such a name is a missing node until it is deleted.

**Rejected.** Counting every empty directory would stop `nodes add` from using mount points that were made ahead.

**Test.** `a_node_whose_mount_point_is_empty_is_missed`.

**Cost.** Each search of the folder reads that file, and looks into each directory.

**A first attempt** mended only the list. The metrics and `nodes add` took the empty directory for one that a join had prepared.
