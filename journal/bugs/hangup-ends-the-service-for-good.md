# One SIGHUP ended every node of a machine for good

**Found by** an independent tester (a model) of public machines.

**How it showed.** The service died, and by the rules of systemd was not restarted.

**Cause.** The signal was not handled, and systemd counts that death as a clean exit.

**Fix.** `node run` and `nodes run` go on after SIGHUP. `wallet serve` [followed later](hangup-ends-a-server.md).

**Test.** `a_hangup_ends_neither_a_node_nor_its_supervisor`.

**Cost.** Closing its terminal no longer ends a node.
