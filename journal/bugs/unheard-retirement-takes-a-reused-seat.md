# A retirement that nobody heard of took a seat that was reused

**Found by** an independent tester (a model) of seats, on real processes.

**How it showed.** A node was cut off, told to retire, and killed. Its seat looked idle, and a `join` reused it. If the old node returned while its successor was down, it retired the seat, and the operator needed a new ticket.

**Cause.** The order is kept on the old disk, which has the same key, and no node knows of the seat's tenancy.

**Fix.** `retire` first wins the next generation of the tenancy, as a join would, and only then orders the node. So either the seat is `retiring`, and joins pass it, or a join came first, and `retire` refuses.
A reader now also has a proposed tenancy decided before it builds on it. `keep` refuses such a seat, and a running node that is retiring.

**Not chosen.** Having the node read the tenancy before it retires. A join could still come between the read and the retirement.

**Tests.** `a_retirement_that_nobody_heard_of_leaves_no_seat_to_take` and `of_a_retirement_and_a_join_that_race_for_a_seat_one_gets_it`, in `crates/join/tests/join/vacancies.rs`, and
`no_join_takes_a_seat_whose_node_was_told_to_retire_and_died_at_once`, in `crates/thistle/tests/commands/keyring.rs`.

**Cost.** A kept seat cannot be retired while its machine is cut off, or while its tenancy lies in a stalled cell. `leave` still works.

`keep` does not take a retirement back. If a seat was in no keyring when its node got the order, and is kept while that node is stopped, the node still retires it.
