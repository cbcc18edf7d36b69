# Members that move onto a machine pass its board (open)

**Found by** an independent tester (a model), on real nodes. Release 0.7.0 has it too.

**How it shows.** Members are stopped, and started at another machine's address before they are evicted. A group has 4 of that machine for about a second, until they stand aside. Its loss just then stalled 6 cells.

**Cause.** Only an outsider claims a place on [the board](../the-board.md). `Life::wanted` asks for a live seat's move with no look at it.

**What a fix needs.** A member whose IP address has changed must claim on the new board before it asks, and step out if there is no room. That has not been tried.

**Test.** `members_that_move_onto_one_machine_bring_in_no_third`, in `crates/node/tests/rushes.rs`, is expected to fail.
