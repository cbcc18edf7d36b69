# devnet-after-retired-node-deleted

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** A devnet did not resume once a retired node's directory had been deleted, as advised.

**Cause.** It started every founder.

**Fix.** It passes over a founder with no directory.

**Test.** `a_devnet_resumes_without_the_directory_of_a_node_that_retired` in `crates/thistle/tests/commands/advice.rs`.

**Cost.** None.
