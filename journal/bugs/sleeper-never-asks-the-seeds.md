# A node whose known members had all gone never asked the seeds

**Found by** the simulator (seed 7058484 of 5785a8d), and shown on real processes by an independent tester (a model) of the stated limits.

**How it showed.** A node was cut off and evicted, and all the others moved. With its link back and a fresh network file, it stayed out until it
was restarted. If a copy had taken its seat meanwhile, both ran on.

**Cause.** A running node took the seeds' word only if it knew that it was no member and had a petition under way. One that had missed its
eviction, or was asking for nothing, never did. The copy in the seed was of the second kind.

**Fix.** In any state, a node turns to the seeds once it has not heard `f+1` members of one group, at the addresses in its roster, for a grace period.
It pings its own group half-way, so that mere quiet does not count. With the roster mended, the usual rules bring it back or stop the copy.

**Tests.** In `crates/membership`, `returning::a_node_that_missed_its_eviction_and_every_move_returns_through_the_seeds` and
`returning::a_node_that_asks_for_nothing_and_missed_every_move_learns_that_a_copy_has_its_seat`. [A reviewer](../loosened-tests.md#seeds) ran the seed again on 0.3.0 with this fix.

**Cost.** A member that is cut off from every group for a grace period now trusts its seeds, as it would after a restart. An idle node
that is no member pings its group up to every 25 s.

**What remains.** On real processes the cut-off node was back after 28 s, and with a copy one of the two exited after 90 s. The case in which the node
was paused while a copy took its seat had [another cause](paused-copy-runs-on.md). A return could also [take minutes](sleeper-is-slow-to-reach-the-seeds.md).
