# A devnet of 0.5.0 did not resume

**Found by** an independent tester (a model).

**How it showed.** `thistle devnet` waited 120 s, and said only that node 0 was not ready.

**Cause.** A store that 0.5.0 ran last counts as a copy from its next opening. The devnet lets its nodes go on if all are copies, but asked before they had opened their stores.

**Fix.** `Cluster::follow_move` counts such a store as a copy.

**Test.** `a_devnet_that_0_5_0_ran_last_resumes`, in `crates/thistle/tests/commands/unattended.rs`.
