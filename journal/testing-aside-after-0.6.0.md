# Testing nodes that stand aside, after 0.6.0

An independent tester (a model) tried [the fix for rushes](machines.md#rushes) on real nodes, on a busy machine. Each row was run once, beside 7 founders unless it says otherwise.
A wallet paid without a pause throughout. At the end the large machine was killed, and the payee's balance was compared with the payments.

| Nodes on the large machine | Fault | Its members at the end | Payments sent, and received |
|---|---|---|---|
| 16 | Both members' disks fail | 1, with the next on its way in | 193, 193 |
| 16 | `nodes leave` of a member | 2 | 251, 251 |
| 50 | Both members are paused for 20 s, too short for an eviction | 2 | 248, 248 |
| 50, beside 7 × 4 | One disk fails | 6, as before | 328, 328 |
| 24, under two supervisors | Both members' disks fail | 2 | 347, 347 |
| 16, beside founders of 0.6.0 | One member is paused for 12 s | 2 | 117, 117 |
| 24 of 0.6.0, all in | They are upgraded, and killed twice as they go | 2 | 121, 121 |
| 12 on each of two machines | All 4 members' disks fail, which is beyond the promise | 2 each before the fault | A cell stalled, and the payee's wallet said so |
| 30, with 3 seeds in their file | They start at once | **8**. Their loss stalled 7 cells. | Not compared |

The rows with 7 × 4 and with founders of 0.6.0 ran with a small trial change to the rule, which was then dropped. So did a `devnet` of 24 nodes, which kept all as members.
Files with names alone, providers and `thistle-lab run` were not tried on real nodes.

## What broke

- The last row [is open](bugs/crowd-stays-in.md). One part is fixed: the rule ignored a renewed network file.
- The manual did not say that a large machine beside a few founders adds only about 2 members. It does now.

## The tests

- `World::is_at_rest` accepts one more case of standing aside, exactly the new rule's. It still asks that the seat would crowd a group and that the fleet can spare it.
  It calls the product's `stands_without`, so it cannot catch a mistake there. `strangers_beside_a_fleet_of_one_machine_push_nobody_out` checks that side.
- The unit tests of ages and providers pass.
- `a_providers_nodes_come_in_turns` takes 152 s of CPU, and the file's other tests over 3 minutes. They moved unchanged to the long test program `rushes`.
- A script that moves a node's store and then kills the node can find it gone. That is no regression: with 0.6.0 too, the node exits within a second, and says that its disk failed.
