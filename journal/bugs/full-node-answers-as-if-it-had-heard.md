# A node answered for a half of a double spend that it had dropped

**Found by** a review (a model) of the manual, which had gained an exception for it.

**How it showed.** In tests only. A starting node or a non-member with no room left answered `NotSealed`, as it does for a spend that it has stored. So did a non-member whose client had named no group. That key never burnt.

**Cause.** The answer was given before the node knew whether it would store the spend.

**Fix.** `NotSealed` to a spend of money now says that it is on disk. One that is dropped gets `Busy`, and a client or a node that passes it on sends it again. A non-member keeps any client's spend.
It drops only what another node passes on, which could otherwise go round in circles, and that node still has it.

**Cost.** A client that hears `Busy` from 3 full nodes slows down, as beside any overload.

**Tests,** in `crates/node/tests/node/answered_halves.rs`: `a_node_that_is_no_member_or_is_starting_says_busy_when_it_has_no_room` and the two after it. All three failed before.
