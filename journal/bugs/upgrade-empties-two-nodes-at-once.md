# `nodes upgrade` took two nodes of a group out at once

**Found by** an independent tester (a model), with `--as-copies` on links with a delay, in about half of the runs.

**How it showed.** The command restarted a node while the one before it was still copying. One more fault then stalled their cells.

**Cause.** It waited for a node's return only if that had been at rest in the moment before its restart. A node was not, if its cells were still changing hands for the one before. Such cells did not count as needing it, either.

**Fix.** It first waits until a member has sealed, unless that knows of a stall, and passes over one that does not within `--timeout`. It waits for the return of every member that had no stall.

The node before it had also stood aside for no reason. It had stepped out to copy, and took that for having been aside before its restart, which has a wider bound. Only a node that is out when it starts now does.
A restarted node can still come to stand aside rightly, and then stays on its copy. The tester's script takes that for a failure, although the node is in no group.

**Test.** `a_member_whose_cells_change_hands_is_waited_for_before_and_after_its_restart` tests the two decisions, and `a_member_of_such_a_machine_that_starts_on_a_copy_comes_back` the third. No test in the repository plays the race.
