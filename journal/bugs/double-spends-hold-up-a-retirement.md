# Old double spends held up a retirement

**Found by** an independent tester (a model) of the core.

**How it showed.** With one node evicted, and 1,500 keys burnt after two members had marked a spend of each, one of the two was still
releasing after 15 minutes. `status` told its operator to add a node. After retirements, `repair_backlog` stayed above zero.

**Cause.** A doubt held up a release for 12 passes over the table, and a pass took 3 s for each 128 rows. Each retry also renewed a link to the doubt's
speaker, whose log and cells were then asked for without end. The advice did not ask whether the node was still in any group.

**Fix.** First retries follow each other at once. A speaker's doubts stop holding up its release 130 s after the last of them has had its first retry
at a sealed member. Retries have lanes of their own (`replication/retries.rs`) and keep no link, and a node that has said farewell is not asked as a witness.
An evicted member is still waited for, since it may only be cut off, and its word may be the third.

**Tests.** `crates/node/tests/node/old_doubts.rs`.

**Cost.** Of a flood of doubts, each may get only one retry before the release. All are kept and asked about afterwards, as before.
