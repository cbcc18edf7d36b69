# Through a gateway, a named seed is of no use while its node stands aside

**Found by** an independent tester (a model) of the operator's tools.

**How it shows.** A network file has three names that answer, a gateway, and no other seed. One name's node stands aside. A new wallet syncs by UDP, but through the gateway too few seeds answer.

**Cause.** A named seed introduces its own node. A gateway forwards only to live members and to the seeds' own ports, and a node that stands aside is neither.

**Fix.** The gateway's node asks the named seeds itself, and the gateway forwards to the nodes that they introduce. That trusts a name no further, since its owner could already point it at any public address.

**Test.** `through_a_gateway_a_named_seed_counts_although_its_node_stands_aside`, in `crates/thistle/tests/commands/machines.rs`.

**Cost.** A gateway whose file has names runs one more thread, which looks each up and asks it every 5 s.

**Rejected.** If the seed's own port answered for its node, a liar that is listed both ways would have two voices. If it introduced another member, an honest name could stand for a liar.
