# A join bought a ticket beside an idle seat

**Found by** an independent tester (a model).

**How it showed.** A join stopped unpaid at the path that a lost machine's node had had. Its repeat bought a ticket, and left that seat idle.

**Cause.** A directory with a key and no lease was taken to hold any key.

**Fix.** Its key is compared, where it can be read.

**Test.** `so_it_does_at_the_lost_nodes_own_path_and_from_a_renamed_file`.

**Cost.** None.
