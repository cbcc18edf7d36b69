# While its log was not read, `nodes run` restarted no node

**Found by** an independent tester (a model) of public machines.

**How it showed.** Standard error was a full pipe. The supervisor did not end on SIGTERM either.

**Cause.** Its only loop made blocking writes.

**Open.** `a_supervisor_whose_log_is_not_read_restarts_nodes_and_ends_when_told` shows it, and is expected to fail.
