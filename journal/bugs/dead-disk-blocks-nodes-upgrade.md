# One dead disk kept `nodes upgrade` from upgrading any node

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** Each run ended at the node whose disk was not mounted.

**Cause.** Every failure was blamed on the new program.

**Open.** `an_upgrade_passes_over_nodes_that_were_failing_before_it` shows it, and is expected to fail.
