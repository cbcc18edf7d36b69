# One unreachable node kept `nodes upgrade` from the others

**Found by** an independent tester (a model) of the core and the operator's tools.

**How it showed.** One node's port was blocked, and it had been evicted. The upgrade restarted it and waited out its time. Every repeat began with that node.

**Cause.** [The earlier fix](dead-disk-blocks-nodes-upgrade.md) passed over only nodes that were missing or kept exiting.

**Fix.** A node that is starting or joining, or hears nobody, while others of its machine work comes last, gets 15 s, and is passed over. One that has the new program never counts so, so a bad program still costs one node.

**Test.** `an_upgrade_passes_over_a_node_that_reached_nobody_before_it`.

**Cost.** One more question to each node.

**A first attempt** went by the phase alone, and failed the tester's script: a node that is cut off still takes itself for a member.
