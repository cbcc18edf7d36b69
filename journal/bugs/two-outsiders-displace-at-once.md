# Two outsiders of one machine can displace its members at once (open)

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

Both changes are kept, and the test passes unchanged. **They are no cure:** other fleets fail instead, and the counts show no gain. We have not traced those, nor shown that the change of handover is blameless. No second tester has tried either change.

**Test.** `nor_does_it_in_another_such_fleet`, in `crates/node/tests/rushes.rs`, is expected to fail.
