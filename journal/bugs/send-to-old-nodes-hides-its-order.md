# send-to-old-nodes-hides-its-order

**Found by** an independent tester (a model) of upgrades.

**How it showed.** A `send` to nodes of another wire version exited 1, and named only the versions. A later `sync` paid it.

**Cause.** An error of the socket's driver went past the code that says that the outcome is unknown.

**Fix.** It gets the same words as a timeout, with the id to cancel.

**Test.** `a_send_that_meets_older_nodes_says_that_it_may_still_be_paid` in `crates/thistle/tests/commands/other_versions.rs`. It was written after the fix.

**Cost.** None.
