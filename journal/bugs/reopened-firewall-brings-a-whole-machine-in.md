# A firewall that reopened brought a whole machine in at once

**Found by** an independent tester (a model), on real nodes of 0.7.0, in 4 of 4 runs.

**How it showed.** A firewall kept strangers from a machine of 20 nodes until its members were evicted. When it was opened, 19 were members within 4 s, and a group had 6 of them.

**Cause.** Each node saw room, waited out the queue, and asked to come in. No jury could endorse that, so all the claims waited, and passed together.

**Fix.** A claim that waits holds its place on [the machine's board](../the-board.md), so no more are made than there is room for. And a node whose address has failed its test makes none, which also covers nodes that share no board.
A provider's claims can still pile up behind a jury that is stalled.

**Test.** `a_place_that_a_dead_node_asked_for_stays_free_until_its_operator_forgets_it`, in `crates/node/tests/rushes.rs`, holds up all petitions.
