# replay-delays-a-dead-nodes-eviction

**Found by** an independent tester (a model) of the wires.

**How it showed.** Two recorded datagrams for each neighbour, sent in turn, kept a dead node a member for 94 s in place of 5.

**Cause.** A datagram of another stream started the replay window afresh. So two streams in turn passed any number of times, and each was a sign of life.

**Fix.** A node follows a known key into another stream only once that stream has returned a challenge, whose token depends on the stream before. Its datagrams wait meanwhile, except for [knocks](restarted-jurors-cannot-evict.md). Nodes of 0.5.0 return any urgent challenge, so no level is needed. The challenge also answers the peer's own, or two nodes could wait for each other.

**Test.** `recordings_of_any_number_of_a_peers_runs_deliver_nothing_in_any_order_from_anywhere` in `crates/transport/tests/strangers/mod.rs`.

**Cost.** A restarted node is heard one round trip later. Each datagram that it sends in that time draws a challenge of under 100 bytes. Waiting datagrams take up to 4 MiB.

**Not chosen.** Remembering a few old streams fails for a node that has restarted more often. The token for addresses is good for minutes, so a recorded proof would pass.

**Remains.** A neighbour that restarts has no window, and takes a recording of one stream once.
