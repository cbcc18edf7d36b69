# Two copies of a joiner with no seat both kept running

**Found by** the simulator, as `copy` in seed 9714124. It has not been tried on real processes.

**How it shows.** A joiner was copied before its ticket had been accepted. The network then stalled, with two silent liars and two members that had lost their disks, so nobody could check the ticket.
After 60 s both copies still ran. Neither had a seat, so neither served or voted.

**Cause,** from the trace and by reading. Copies find each other through knocks at the seat's address in the roster, and this key had none.
Why the simulator still expected progress of that network was not traced.

**Fix.** A juror that holds a petition with a valid ticket also knocks at the last two addresses at which that key has answered. A process with no seat objects to such a knock as a seated one does.
With no seat's address to decide between them, both may object. So one that has not objected yet stops, and of two that have, the higher address does. A process that knows of its seat ignores such a word.

**Cost.** A node whose ticket waits makes a survey at each tick. Without that, two that started together each asked before a juror knew of the other.

The simulator's copy had lacked the ticket, which a real directory always has by then. It now gets it.

**Test.** `one_of_two_copies_of_a_joiner_stops_although_it_has_no_seat`, in `crates/join/tests/join/stalls.rs`. It starts the copy at the same instant too, and requires that just one stops and that the other becomes a member.
