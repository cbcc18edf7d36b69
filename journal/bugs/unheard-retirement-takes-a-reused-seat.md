# A retirement that nobody heard of takes a seat that was reused (open)

**Found by** an independent tester (a model) of seats, on real processes.

**How it shows.** A node is cut off, told to retire, and killed. Its seat looks idle, and a `join` reuses it. If the old node returns while its successor is down, it retires the seat, and the operator needs a new ticket.

**Cause.** The order is kept on the old disk, which has the same key, and no node knows of the seat's tenancy.

**Lead.** Have `retire` end the tenancy before it orders the node, so that such a seat never looks idle.

**Test.** `a_retirement_that_nobody_heard_of_spares_a_seat_that_was_taken_since`, in `crates/join/tests/join/vacancies.rs`, is expected to fail.
