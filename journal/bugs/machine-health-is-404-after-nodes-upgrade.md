# An upgrade leaves the old supervisor running, and does not say so

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** After `thistle nodes upgrade` from 0.6.0 to 0.7.0, the machine's `/health` still gave 404, and `nodes list` had nothing to do. Only a restart of the service helps, which stops all its nodes at once.

**Cause.** The upgrade restarts the nodes, and not `nodes run`, which serves that address. So no change to the supervisor reaches a running machine.

**Fix.** `run.json` records the supervisor's own build, and `upgrade` and `list` say when the service needs a restart.

**Not built.** A supervisor that executes the new program and keeps its children. It would have to take over their pipes by number, which needs unsafe code, and no running release could do it.

**Test.** `an_upgrade_replaces_the_supervisor_or_says_that_it_needs_a_restart`, in `crates/thistle/tests/commands/unattended.rs`.
