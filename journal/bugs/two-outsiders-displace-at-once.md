# Two outsiders of one machine came in at once

**Found by** `one_crash_among_machines_of_four_crowds_no_group`, which failed after [a change of handover](cell-bound-by-its-neighbour.md) had shifted its timing.

**How it shows.** A group has 4 nodes of one machine for up to 2 s, and then 2 again. By design it has 3 for as long. Either way, that machine's loss in those seconds freezes the cell.

**Cause,** in part. A node could displace a member while the last one displaced had yet to go. And the queue counted every outsider, so two that would come in stood under a second apart.

| Nodes | Fleets that reached 4 |
|---|---|
| With handover as before | 0 of 10 |
| With the change of handover | 2 of the same 10 |
| An outsider also waits while a group has 3 | 4 of 30, with the same 2 |
| **The queue also counts only those that would come in** | 3 of the same 30, and neither of those 2 |
| The same, with no priority for those that have room | The same 3, of 20 |

Those two changes were no cure: other fleets failed instead.

**The real cause,** traced later, was the outsiders' stale rosters. Neither displaced anyone. Each saw room, since it had not heard of a sibling's entry 2 s before. The change of handover was blameless.

**Fix.** Outsiders claim their places on [the machine's board](../the-board.md), and displace nobody.

**Tests.** `nor_does_it_in_another_such_fleet` and `a_machine_that_returns_without_pauses_over_a_lossy_link_brings_in_no_third`, in `crates/node/tests/rushes.rs`. The bound for machines there fell from 3 to 2.
