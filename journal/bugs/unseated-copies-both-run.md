# Two copies of a joiner with no seat both keep running (open)

**Found by** the simulator, as `copy` in seed 9714124. It has not been tried on real processes.

**How it shows.** A joiner was copied before its ticket had been accepted. The network then stalled, with two silent liars and two members that had lost their disks, so nobody could check the ticket.
After 60 s both copies still ran. Neither had a seat, so neither served or voted.

**Cause,** from the trace and by reading. Copies find each other through knocks at the seat's address in the roster, and this key had none.
Why the simulator still expected progress of that network was not traced.

**Fix.** None was tried.

**Test.** `one_of_two_copies_of_a_joiner_stops_although_it_has_no_seat`, in `crates/join/tests/join/stalls.rs`, sets that up directly and is expected to fail. The seed took another course once joins had an escrow.
