# A running gateway ignored the names of a new network file

**Found by** an independent tester (a model) of the core and the operator's tools.

**How it showed.** Names were added to a running gateway's file. A wallet with no UDP and only those names found no seed until that node was restarted.

**Cause.** The gateway got the file once, at its start.

**Fix.** Its node reads the file each second, and replaces the names when they change.

**Test.** `through_a_gateway_a_named_seed_counts_although_its_node_stands_aside` now gives the names to a gateway that runs.

**Cost.** One read of a small file a second, on nodes with a gateway.
