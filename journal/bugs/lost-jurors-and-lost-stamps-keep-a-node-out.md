# A node with lost jurors stays out if its group has lost its stamps (open)

**Found by** an independent tester (a model) of stores, by reading. A fixer (a model) reproduced it on the virtual network.

**How it shows.** Four of a node's jurors are lost, so it cannot be evicted. While it is down, three members of its group get new disks, one after another. It then never starts, and its group works with six.

**Cause.** [A start](restart-beside-a-stall-shuts-a-working-cell.md) needs 4 jurors, or 4 members of one group that give a stamp back. Only three still can.

**No fix was built.** These were rejected by reading.

| Idea | Why not |
|---|---|
| Count the members with new disks | Two of them and two liars would pass a disk that has gone back. |
| Start as on an empty disk | That takes a new incarnation, which the lost jury would have to grant. |
| Let `node moved` stand in for the missing stamps | Stamps are what still exposes a backup that is passed off as moved. Here they would be waived just when the three others that know least are the ones that answer. |
| Have a new disk copy its neighbours' stamps | It could work, and changes the protocol. |

**Test.** `so_does_one_whose_group_has_had_three_new_disks_meanwhile`, in `crates/node/tests/node/restarts.rs`, is expected to fail.
