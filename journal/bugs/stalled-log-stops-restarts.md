# While its log was not read, `nodes run` restarted no node

**Found by** an independent tester (a model) of public machines.

**How it showed.** Standard error was a full pipe. The supervisor did not end on SIGTERM either.

**Cause.** Its only loop made blocking writes.

**Fix.** One thread writes the log, from a queue of 16,384 lines. Further lines are dropped and counted. A lone `node run` still writes its log directly, so that a crash loses no line.

**Test.** `a_supervisor_whose_log_is_not_read_restarts_nodes_and_ends_when_told`.

**Cost.** One thread, and the lines that a stalled reader misses.
