# A retired seat returns if all who knew of it are gone (open)

**Found by** a reviewer (a model) of the promises. This one had been narrowed, since jurors that lack a seat's fact were thought to be beyond the premise. They are not: the test has no liar.

**How it shows.** Among 48 simulated nodes in groups of 4, a seat retires and the far half forgets it. Those who remember it crash one by one, while every message about it is lost. A backup of its key and ticket is then started, and becomes a member.
It gets its old position, so it picks no place, and saves one ticket. It was not tried on real processes.

**Cause.** A juror that holds no fact at a position takes any saved ticket for a newcomer's. It does not ask whether it has the old facts of that zone.

**Tests,** in `crates/node/tests/node/retired_seats.rs`. `so_it_does_if_all_who_knew_of_it_crash_unheard` is expected to fail. The test before it passes: if that half retires and nothing is lost, the new jurors learn the fact.

**No fix was built.** These were rejected by reading.

| Idea | Why not |
|---|---|
| Seat no newcomer where old facts are missing | They are served only by members that have them all. Once those are gone, every paid ticket that draws that zone would be lost. |
| Refuse old tickets | An interrupted join would pay again. |
| Have a seating spend its ticket, in a record | It could work, and changes the protocol. |
