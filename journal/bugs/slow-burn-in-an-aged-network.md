# Evicted members never found neighbours that had moved, so a burn was late

**Found by** the simulator: seed 51622692 with `--aged`, check `slow_burn`, traced on release 0.5.0.

**How it showed.** Two members of a group of 4 ran on empty disks and were evicted, so their cells stalled. Meanwhile two honest members changed address. When the real disks came back, their rosters had those two at the old addresses, and the third as gone. That left only a liar to ask, so they never started, and the stall kept a key unburnt. The network's age played no part.

**Cause.** A node asks a seat where it is when that speaks from a new address, but did so only for messages of membership. Nobody sends those to an evicted node. The movers asked each of the two for its handover once a second, and were ignored.

**Fix.** A message of the handover from a new address has the node ask too.

**Test.** `evicted_members_that_a_stall_awaits_find_neighbours_that_have_all_moved`, in `crates/node/tests/node/outages.rs`. It needs no liar.

**Cost.** One small question and answer for each such message, until the address is known. No message is new.
