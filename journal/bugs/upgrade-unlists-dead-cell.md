# The upgrade from 0.3.0 takes a dead cell off the list for a minute (open)

**Found by** reading, with the fix of [restart-unlists-dead-cell](restart-unlists-dead-cell.md). It is what is left of that bug.

**Cause.** Earlier releases stored no list, and a store does not show whether its unsealed cell is dead or only restarting.

**Not built.** Calling every cell stalled until it has sealed would refuse all payments for a while after each upgrade, and the list of everything is sent as none.

**Test.** `a_dead_cell_is_listed_at_once_by_nodes_whose_last_release_stored_no_list`, in `crates/node/tests/node/lasting_holes.rs`, is marked as expected to fail.

**How to avoid it.** If the network has a stalled cell, start wallets a minute after the upgraded nodes.
