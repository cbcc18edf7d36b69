# Through a gateway, a join took a running node's seat

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** Behind a stateless firewall, the seat of a node that stood aside was called idle.

**Cause.** A gateway forwards only to members, and silence counted as death.

**Open.** `through_a_gateway_the_seat_of_a_node_that_stands_aside_is_not_idle` shows it, and is expected to fail.
