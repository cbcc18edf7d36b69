# An upgrade leaves the old supervisor running, and does not say so

**Open.** **Found by** an independent tester (a model) of the operator's tools.

**How it shows.** After `thistle nodes upgrade` from 0.6.0 to 0.7.0, the machine's `/health` still gave 404, and `nodes list` had nothing to do. Only a restart of the service helps, which stops all its nodes at once.

**Cause.** The upgrade restarts the nodes, and not `nodes run`, which serves that address. So no change to the supervisor reaches a running machine.

**Left to try.** Record the supervisor's own build in `run.json`, so that `upgrade` and `list` can say that it is old. Better, have it execute the new program and keep its children.

**Test.** `an_upgrade_replaces_the_supervisor_or_says_that_it_needs_a_restart`, in `crates/thistle/tests/commands/unattended.rs`, is expected to fail.
