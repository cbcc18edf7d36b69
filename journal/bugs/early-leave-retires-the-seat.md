# A node that was told to leave before it had a roster retired its seat

**Found by** the simulator, in about 1 of 350 seeds with `--heirs`: seed 40017608 at `15b10b3f`, check `stuck`. It was in no release.

**How it showed.** A node on an empty disk was told to leave while it fetched its roster, and then restarted. It retired its seat for good, so its heir could never serve.

**Cause.** A leave is two rows: the node is going, and it keeps its seat. The first was saved at once. The second was saved with the seat's record, which waits for a roster.
After a restart, the first alone meant a retirement, which a repeated `leave` does not undo.

The daemon refuses `leave` until the node has started, so by our reading only a direct caller of `Node::leave` could lose a seat.

**Fix.** Both rows are written by the call itself, and so share a commit.

**Test.** `a_node_that_is_told_to_leave_before_it_has_a_roster_keeps_its_seat_through_a_restart`, in `crates/node`.
