# One hung disk stops a machine's restarts and metrics

**Open.** **Found by** an independent tester (a model) of the operator's tools.

**How it shows.** One node's mount stopped answering. Another node then crashed, and `thistle nodes run` did not start it until the mount was back. `/metrics` and `nodes list` hung too.

**Cause.** `Folder::names`, `Folder::copies` and `Tenant::of` look into every node's directory, on the supervisor's one thread. The scraper lists the nodes in the same way.

**Left to try.** Look into each directory on a thread of its own, with a time limit. A directory that does not answer must keep the key that it last had, or its backup would be started.

**Test.** `a_supervisor_starts_a_node_while_the_disk_of_another_hangs`, in `crates/thistle/tests/commands/unattended.rs`, is expected to fail. A pipe in place of the key file stands for the mount.
