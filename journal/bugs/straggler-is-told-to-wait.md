# An evicted straggler was told to wait

**Found by** the first roll of real nodes from 0.6.0 to level 2: 12 nodes under load, of which one did not upgrade.

**How it showed.** The straggler was evicted, and the rest switched. Five minutes later it still knew of no level 2. Its `status` had said "Wait: the node is copying its share of the records."

**Cause.** A node hears of levels only in answers to its own pings. A busy node pings no neighbour, an evicted one has none to watch, and the patrol starts at 13 members. The test had 25.

**Fix.** A node that refuses a straggler says so, with the message `Switched`, on which 0.6.0 already pings the named group. That group's answers tell it the level.

**Test.** `a_straggler_of_a_small_fleet_learns_why_it_is_out_although_it_had_heard_no_pong` in `crates/membership/src/tests/levels.rs`.

**What is left.** In a small and busy fleet, a node may get no "upgrade soon" before the fleet is nearly ready.
