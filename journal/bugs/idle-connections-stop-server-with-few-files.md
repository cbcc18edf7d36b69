# idle-connections-stop-server-with-few-files

**Found by** an independent tester (a model) of payouts.

**How it showed.** Under a limit of 256 open files, idle connections made the server exit and blame the disk.

**Cause.** The cap of 768 connections assumed a limit of 1,024, which also left the stores too few.

**Fix.** The server keeps 576 files for its stores and the rest, and raises its soft limit to fit. Under a low hard limit it takes fewer connections, or does not start.

**Test.** `connections_never_take_the_files_that_the_stores_need` in `crates/thistle/tests/commands/hardships.rs`.

**Cost.** A hard limit of 1,024 allows 448 connections.
