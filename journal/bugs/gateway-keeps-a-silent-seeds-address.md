# A gateway forwarded to a silent seed's last address for good

**Found by** a reviewer (a model), by reading.

**How it showed.** A named seed's node, which was no member, was killed. Two minutes later the gateway still refused no datagram for its address, which may by then be a stranger's.

**Cause.** An answer replaced the address, and silence changed nothing.

**Fix.** Silence removes it.

**Test.** `a_gateway_stops_forwarding_to_the_node_of_a_named_seed_that_has_fallen_silent`, in `crates/thistle/tests/commands/machines.rs`.

**Cost.** After one failed question, a named node that stands aside is out of reach through that gateway until it answers the next, which comes 5 s after that round ends.
