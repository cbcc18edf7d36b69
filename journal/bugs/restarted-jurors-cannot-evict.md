# restarted-jurors-cannot-evict

**Found by** an independent tester (a model) of the fixes to nodes. No release has it.

**How it showed.** Of 64 nodes, twelve neighbours were restarted one by one. The next node to die there was evicted after 47 s in place of 4.

**Cause.** The fix of [replay-delays-a-dead-nodes-eviction](replay-delays-a-dead-nodes-eviction.md) held every datagram of a new stream, and challenged its source. A knock leaves from a socket that nobody reads. So far nodes, which seldom get an ordinary message from a restarted node, did not answer its censuses. The simulator has no transport, and could not show it.

**Fix.** An aside of another stream is delivered at once, unless it comes from the sender's address in the roster, where a challenge is read. It does not move the replay window. The driver hands it to `Machine::handle_doubted`, and a node answers it without taking it for a sign of life. Nothing changes on the wire.

**Test.** `a_restarted_peers_aside_is_heard_from_a_port_that_returns_no_challenge` in `crates/transport/tests/strangers/mod.rs`, and on real sockets `a_restarted_members_knocks_arrive_at_once_and_are_doubted_until_it_returns_a_challenge` in `crates/runtime/tests/sockets.rs`. `recorded_knocks_do_not_delay_a_dead_nodes_eviction` in `crates/node/tests/node/machines.rs` keeps the older bug fixed.

**Cost.** One more lookup in a hash table for each datagram of a stranger. A recorded aside of an earlier run is answered each time that it is sent, as it could be in 0.5.0.

**Not chosen.** Challenging the roster's address fails for a node that restarts at a new one. Delivering such a knock like any other brings the old bug back, since a sign of life may come from any port.
