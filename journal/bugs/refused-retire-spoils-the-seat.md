# A refused `retire` marked the seat as retiring for good

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** `retire` was asked of a starting node among 7. Afterwards `keep` failed, and a join after `leave` bought a ticket.

**Cause.** The seat was renounced before the node could tell whether it may go, and `leave` did not notice that its own write had lost.

**Fix.** `retire` renounces only once the node has started and passed the check. A finished `leave` frees a seat that its own tenancy had renounced. If a member goes between the check and the order, the mark still stays until the node leaves or retires: undoing it could race with another `retire`.

**Test.** `a_retire_that_is_refused_once_the_node_has_started_leaves_its_seat_alone`.

**Cost.** One more read of a slot in a repeated `leave`.
