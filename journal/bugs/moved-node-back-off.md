# A node that had ever moved was punished for its evictions too

**Found by** an independent tester (a model) of groups.

**How it showed.** After one move, a node's returns from three crashes took 3, 9 and 33 s in place of 1 s each.

**Cause.** Jurors took every fact with a move count above zero for a move, and that count never resets.

**Fix.** A fact is a move only if its count is above that of the fact which it replaces.

**Test.** `returning::the_evictions_of_a_node_that_once_moved_add_nothing_to_its_back_off` in `crates/membership`.

**Cost.** None.
