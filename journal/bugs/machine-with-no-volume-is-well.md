# A machine that had lost its volume was well

**Found by** an independent tester (a model).

**How it showed.** The folder of `thistle nodes` was an empty mount point. `/health` gave 200, `/metrics` was empty, and `nodes list` exited 0.

**Cause.** No samples meant no ailment, and the list of nodes to expect was on the lost volume.

**Fix.** With no node to run, the page has `thistle_up 0`, on which the shipped alert fires, and `/health` gives 503. `nodes list` exits 1 in a folder with no node.

**Cost.** A new machine is not well until its first node is added, nor is one whose nodes have all gone.

**Test.** `a_folder_that_has_lost_its_nodes_is_not_well`.
