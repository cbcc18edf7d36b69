# Nodes that joined together left a spend undecided

**Found by** an independent tester (a model) of fixes, on real processes.

**How it showed.** A payer sent a spend to one or two members and burnt its parent. It read as unsaved. Then 7 or 14 nodes started together in a fleet of 7, and it read as undecided, also after a restart. Joins one at a time did no harm.

**Cause.** A newcomer cannot rule by itself, and took a ruling only from three members of the present group. The former members were alive, but they did not rule, and nobody asked them.

**Fix.** A former member rules until it is released, and [that waits](farewell-hides-a-missed-group.md) for its successors' rulings. A member with no view to start from asks its earlier groups too, and believes three members of any one.
A former member may lack words, so it counts on the answers of 5 present ones. Those now answer only once they have sealed.

**Test.** `lone_marks_are_ruled_out_after_most_of_their_groups_have_joined_together`, in `crates/node/tests/node/inherited_marks.rs`.

**Cost.** Such a member asks more nodes, until it has a ruling. Any change of a nearby view starts the questions again, where only a seal did.
