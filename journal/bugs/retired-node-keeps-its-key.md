# A node that is cut off as it retires keeps its key

**Open.**

**Found by** an independent tester (a model) of disk faults.

**How it showed.** Cut the power between the writing of `retired` and the unlinking of `node.key`. A later `run` or `retire` exits 0, and the key stays, against O21.

**Cause.** `crates/daemon/src/directory.rs` does not sync the unlink, and nothing that meets `retired` (`crates/thistle/src/node/serve.rs`, `retire.rs`) finishes the deletion.

**Proposed fix.** Delete the key wherever `retired` is met, and sync the folder.

**Test.** `a_retirement_that_was_cut_short_still_deletes_the_key` in `crates/thistle/tests/commands/folders.rs` is expected to fail. It covers `retire`, and not `run` or the missing sync.
