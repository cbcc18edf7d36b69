# One hung disk stops a machine's restarts and metrics

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** One node's mount stopped answering. Another node then crashed, and `thistle nodes run` did not start it until the mount was back. `/metrics` and `nodes list` hung too.

**Cause.** `Folder::names`, `Folder::copies` and `Tenant::of` look into every node's directory, on the supervisor's one thread. The scraper lists the nodes in the same way.

**Fix.** Every look into a node's directory has a thread of its own and 4 s. A directory that outlasts that gets no further thread until the first ends, and keeps the key that it last had, as a missing disk does.
`list` names it, `upgrade` passes it over, and `add`, `leave`, `retire` and `service` refuse at once.

**Cost.** Two short threads for each node every 2 s.

**Test.** `a_supervisor_starts_a_node_while_the_disk_of_another_hangs`, in `crates/thistle/tests/commands/unattended.rs`. A pipe in place of the key file stands for the mount.
The tester's script no longer gets through its set-up, since a node now refuses a store on FUSE. With only a link to the node on the paused mount, it fails before the fix and passes after it.
