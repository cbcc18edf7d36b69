# Each repeat of `nodes upgrade --all` took another node out

**Found by** an independent tester (a model) of the fixes to the page and the operator's tools.

**How it showed.** Four nodes were given blocked ports. Each repeat passed over those that it had stopped, and restarted the next.

**Cause.** A regression of [an earlier fix](unreachable-node-blocks-nodes-upgrade.md). Any working node on the program excused an idle one.

**Fix.** That excuse is deleted. Only a node on another program is passed over.

**Test.** `no_repeat_for_all_passes_over_an_idle_node_that_has_this_program`.

**Cost.** None.
