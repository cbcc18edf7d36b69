# A node at a new address claimed on its old machine's board

**Found by** an independent tester (a model), on real nodes, in 6 of 6 runs. Release 0.7.0 has it too.

**How it showed.** An evicted machine came up at a new address, and its firewall opened 20 s later. A group had 3 of it, and its loss just then stalled up to 6 cells.

**Cause.** A claim goes on the board of the roster's address. It then came through together with the move, beside the claims on the new board.

**Fix.** A node claims only once [it is reached](unreachable-node-holds-a-place.md), and the roster has the IP address at which it is.

**Cost.** An outsider that moves needs two decisions of its jury, not one.

**What is left.** A claim that was waiting when the node moved still comes through at the new address, as [a member](moved-nodes-crowd-a-machine.md) does.

**Test.** `a_machine_that_returns_at_a_new_address_behind_a_firewall_brings_in_no_third`, in `crates/node/tests/rushes.rs`.
