# An outage switched the level, and its stalled cells then stayed shut

**Found by** an independent tester (a model), on real nodes, in 3 of 3 runs.

**How it showed.** 16 of 20 nodes had upgraded. The other four were down for 150 s, which stalled cells. They were evicted, and the network switched. They returned intact, but nobody hears a node of another level, so the cells stayed shut until they were upgraded.

**Cause.** A poll counted only members, so an eviction made the fleet look ready. And a node asked only whether it was sealed itself, while three members far from the stall are enough for a switch.

**Fix.** No level is due while the node lists a stalled cell. A stall is listed only after 30 to 60 s, so a silent member also goes on counting for 2 minutes after its eviction, and for as long as the stall lasts.
The fleet is then not nearly ready, and takes the old nodes back. Polls of over 1,024 members take longer than the listing, and remember nobody.

A cell can be shut for good, and must not keep a network at its level for ever. So each listed cell holds a switch back for a day. The tester suggested an hour, which a night's outage would outlast.

**Cost.** A switch comes 2 minutes later if a dead member had to be evicted first, and a day after the last upgrade beside a frozen cell. Nodes of 0.7.0 do not wait, and three of them in one group can still switch a network.

**Tests.** `no_level_is_due_while_a_cell_is_stalled_although_its_silent_members_were_evicted` in `crates/node`. In `crates/membership`, `no_switch_follows_an_eviction_before_a_stall_could_be_listed` and `stragglers_that_were_evicted_in_a_stall_return_to_a_fleet_that_has_not_switched`.
