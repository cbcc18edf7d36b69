# audit-advises-deleting-live-store

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** `audit --cache` on a running node's store advised deleting it.

**Cause.** Every error of the store had one text.

**Fix.** A folder in use has its own error. The others advise deleting only what is a mere cache.

**Test.** `an_audit_does_not_advise_deleting_a_running_nodes_store` in `crates/thistle/tests/commands/advice.rs`.

**Cost.** None.
