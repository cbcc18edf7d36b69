# One dead disk kept `nodes upgrade` from upgrading any node

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** Each run ended at the node whose disk was not mounted.

**Cause.** Every failure was blamed on the new program.

**Fix.** A node is passed over if its directory is missing, or if it kept failing on an earlier program, which `run.json` now records. The command names it, and exits with 1 at the end.

**Test.** `an_upgrade_passes_over_nodes_that_were_failing_before_it`.

**Cost.** One more field in `run.json`, which earlier releases ignore.
