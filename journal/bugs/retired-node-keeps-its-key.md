# A node that is cut off as it retires keeps its key

**Found by** an independent tester (a model) of disk faults.

**How it showed.** Cut the power between the writing of `retired` and the unlinking of `node.key`. A later `run` or `retire` exits 0, and the key stays, against O21.

**Cause.** `crates/daemon/src/directory.rs` does not sync the unlink, and nothing that meets `retired` (`crates/thistle/src/node/serve.rs`, `retire.rs`) finishes the deletion.

**Fix.** `run` and `retire` delete the key when they meet `retired`, and sync the folder. That file now holds the public key, so another node's key that is moved there stays. An empty one, as earlier releases wrote, [deletes none](run-deletes-a-live-key.md).
The deletion of a payout's marker was not synced either, and now is.

**Tests.** `a_retirement_that_was_cut_short_still_deletes_the_key`, in `crates/thistle/tests/commands/folders.rs`. `a_node_that_starts_after_its_retirement_was_cut_short_deletes_its_key_for_good` and
`a_key_that_was_moved_into_a_retired_nodes_folder_is_not_deleted`, in `crates/thistle/tests/commands/failed_writes.rs`.

**Cost.** One fsync.
