# A leaver took an empty disk for a lost node's return

**Found by** an independent tester (a model) of groups.

**How it showed.** A machine with two members of a group and its next in line lost its disks. A retiring member rightly waited. When the first lost node
started on an empty store it went, and cells froze for good with every node running.

**Cause.** The leaver counts a node as lost while it does not answer the notice. An empty disk answered as soon as it had a roster, though the views still
named the lost one. Also, after 3 minutes a retiring node went whatever it knew.

**Fix.** A node does not answer a notice while its seat is live with an incarnation that this disk does not hold, or has not confirmed. The 3 minutes no longer
apply where the leaver's own going would put a third silent or absent node in a group. They still apply to nodes that only ignore the notice, which liars can do for ever.

**Tests.** In `crates/node`, `old_disks::a_leaver_goes_on_waiting_when_a_lost_machine_starts_on_empty_disks` and
`old_disks::a_leaver_waits_for_as_long_as_the_lost_nodes_are_not_evicted`.

**Cost.** `retire` waits for as long as such nodes are not evicted.
