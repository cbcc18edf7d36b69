# Another machine's departure draws in a third (open)

**Found by** the scenes of [the board](../the-board.md#what-is-left).

**How it shows.** A node leaves, and the next closest takes its place in a group that has two of its machine. It stands aside 1 to 3 s later. That machine's loss just then stalls the cell.

**Cause.** Groups follow the roster at once, and a member can only step out afterwards.

**Test.** `the_departure_of_another_machines_node_brings_in_no_third`, in `crates/node/tests/rushes.rs`, is expected to fail.
