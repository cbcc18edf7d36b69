# A refused `retire` marked the seat as retiring for good

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** `retire` was asked of a starting node among 7. Afterwards `keep` failed, and a join after `leave` bought a ticket.

**Cause.** The seat was renounced before the node could tell whether it may go, and `leave` did not notice that its own write had lost.

**Open.** `a_retire_that_is_refused_once_the_node_has_started_leaves_its_seat_alone` shows it, and is expected to fail.
