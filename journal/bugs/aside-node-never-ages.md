# A node that stood aside from its start never passed `--min-age`

**Found by** an independent tester (a model), as an operator of many nodes.

**How it showed.** `node members` gave it the age 0 each time, so its operator was not paid for it.

**Cause.** `seats-seen` took only members and former members. Nor did it take a seat that was already too old for the asked node's roster, which only its neighbours know.

**Fix.** Every seat of the roster is noted. `node members` leaves the others that answered it in `seats-found`, and the node notes those too, so `seats-seen` still has one writer.

**Test.** `a_seat_that_was_never_a_member_ages_and_so_does_one_that_a_command_has_found`.

**Cost.** A seat ages before it has ever served. One that served for a second and left did so already, and a seat is listed only while it answers and is a member or would crowd a group.
