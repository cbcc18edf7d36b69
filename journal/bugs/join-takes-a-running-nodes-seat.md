# Through a gateway, a join took a running node's seat

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** Behind a stateless firewall, the seat of a node that stood aside was called idle.

**Cause.** A gateway forwards only to members, and silence counted as death.

**Fix.** Silence through a gateway makes the seat `unknown`, unless the network shows that its node has left. A join treats it as it does a stalled seat, and `--seat` takes it. Dropping the gateways was the other way, but then no join would work behind such a firewall.

**Test.** `through_a_gateway_the_seat_of_a_node_that_stands_aside_is_not_idle`.

**Cost.** Through a gateway, a lost machine's seat must be named with `--seat`.
