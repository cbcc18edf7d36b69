# A retired seat returns if all who knew of it are gone

**Fixed in 0.7.0,** for seats that retire with it.

**Found by** a reviewer (a model) of the promises. This one had been narrowed, since jurors that lack a seat's fact were thought to be beyond the premise. They are not: the test has no liar.

**How it shows.** Among 48 simulated nodes in groups of 4, a seat retires and the far half forgets it. Those who remember it crash one by one, while every message about it is lost. A backup of its key and ticket is then started, and becomes a member.
It gets its old position, so it picks no place, and saves one ticket. It was not tried on real processes.

**Cause.** A juror that holds no fact at a position takes any saved ticket for a newcomer's. It does not ask whether it has the old facts of that zone.

**Fix.** A node that retires leaves a tombstone: a promise in the slot of a key that is tweaked from its own. Anybody can find that slot, only the node can write it, and nobody can empty it.
Slots are handed over like any record, so it outlives all who first held it. A juror that may lack old facts at the position seats a newcomer only once 5 members have found the slot empty.
Written at 5 and read at 5, two liars can neither hide one nor make one up. The code is `crates/node/src/tombstones.rs`.

**Tests,** in `crates/node/tests/node/retired_seats.rs`. `a_retired_seat_stays_out_although_all_who_knew_of_it_crash_unheard` failed before. It then passed for a poor reason: its tombstone lies in the half that has stalled, so the look goes unanswered.
The test after it takes a key with which a seat that only left gets back in, and shows that a retired one does not.

| Idea | Why not |
|---|---|
| Seat no newcomer where old facts are missing | They are served only by members that have them all. Once those are gone, every paid ticket that draws that zone would be lost. |
| Refuse old tickets | An interrupted join would pay again. |
| Store the retirement at the ticket's draw key, as first designed | It is a new kind of record, for copying and chunks too, and works only after a switch. A slot needs no level, and nodes of 0.6.0 keep it. |
| Burn the draw key | A burnt draw may be waived, and its ticket then draws again. |
| Read the tombstone at every join | Each join would depend on one more cell. Now only those do that draw a zone with lost facts. |

**Cost.** One slot of about 150 bytes for each retirement, for good. A leaver waits for it, within the 20 s that it already had for its spends.

An independent tester (a model) found that `node join` chose keys with no regard to this slot. In a stalled cell it would keep a paid ticket from a jury that lacks old facts, until the cell reopened.
A new key now avoids that. `a_new_key_has_its_tombstone_outside_stalled_cells` in `crates/thistle/src/node/join.rs` failed before. A key from `node init` or the keyring can still wait so.

**What is left.** A seat has no tombstone if it retired before 0.7.0, or while the slot's cell was stalled. A retiring node that runs another program can leave none, but gains nothing: it could have kept its seat with `leave`.
`so_does_one_that_has_left_no_tombstone` is expected to fail.
