# Nodes that nobody could reach kept healthy ones out

**Found by** an independent tester (a model), on real nodes.

**How it showed.** Two evicted nodes restarted behind a firewall, and held their machine's places. None of 4 healthy nodes came in.

**Cause.** A node made no claim once its address had failed its test. But it is ready before that test ends.

**Fix.** A node of a machine that is kept spread claims only once its address has passed.

**What is left.** A node that is walled in between its claim and its entry keeps the claim, as one that is down does.

**Test.** `nodes_that_start_behind_a_firewall_hold_no_place`, in `crates/node/tests/rushes.rs`.
