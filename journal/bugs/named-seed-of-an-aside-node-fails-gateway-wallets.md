# Through a gateway, a named seed is of no use while its node stands aside (open)

**Found by** an independent tester (a model) of the operator's tools.

**How it shows.** A network file has three names that answer, a gateway, and no other seed. One name's node stands aside. A new wallet syncs by UDP, but through the gateway too few seeds answer.

**Cause.** A named seed introduces its own node. A gateway forwards only to live members and to the seeds' own ports, and a node that stands aside is neither.

**Test.** `through_a_gateway_a_named_seed_counts_although_its_node_stands_aside`, in `crates/thistle/tests/commands/machines.rs`, is expected to fail.

**Fixes to try.** None was built.

- The seed's own port could answer for its node. That widens no trust, so it is the first choice.
- The gateway could forward to whatever its names introduce, at the price of asking them itself.
- The seed must not introduce another member: an honest name could then stand for a liar.
