# A restart took a dead cell off the list

**Found by** an independent tester (a model) of large fleets.

**How it showed.** With 12% of the addresses dead and listed, the nodes were restarted in good order. For 30 s, 3 in 10 payments went into the dead cell.

**Cause.** The list was in memory, and held a cell only while 3 members were saying that it was stalled. A restarted member said nothing for 30 s, and that counted as a denial.

**Fix.** Adding and dropping are now separate rules. A member reports where it is stalled, and also where it works. A cell stays listed until 5 members say that they work there, and the list
is in the store. A member that is starting, is new, or has an empty disk says neither. Storing only the members' own stalls, as the tester proposed, would have left those last two cases open.

**Tests.** `a_dead_cell_stays_listed_while_all_nodes_restart` and `members_that_return_on_empty_disks_take_no_cell_off_the_list`, in `crates/node/tests/node/lasting_holes.rs`.

**Cost.** One fsync at each node for each change of the list. A report is longer by 16 bytes for each of the member's cells. The store has a new row, and the wire's `Own` a new field.
A reopened cell needs 5 answers to come off, where it needed all but 2 to fall silent.

**What is left.** Earlier releases stored no list, so the restart that upgrades from one still empties it: see [upgrade-unlists-dead-cell](upgrade-unlists-dead-cell.md).

**A test that was wrong.** `a_dead_cell_stays_listed_while_all_nodes_restart` excused a node with no list only while it called all its cells stalled, which it cannot do just after a restart.
When a change of timing left two such nodes, it failed although no list had lost the cell. It now follows each node that listed the cell, with no excuse, and then holds all nodes to the old rule.
An independent reviewer (a model) agreed that the old test was wrong, and found the new one stricter for those nodes but weaker for the others, which go unchecked for 75 s.
The test now checks those from the restart on: each must list the cell, or be sealed in no cell that could give a quorum. Two more rounds make sure that there are such nodes.
It also checks what clients are told: one that has the list must keep it, and a new one every 250 ms must get it with its first answer. The system needed no change.
