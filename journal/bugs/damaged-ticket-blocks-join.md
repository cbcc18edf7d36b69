# A damaged `ticket/` blocks a paid join

**Found by** an independent tester (a model) of disk faults.

**How it showed.** Cut a join after it has bought the ticket, and flip one bit in the node's `ticket/tree/v0`. Every repeat exits 1 with "the store is damaged", and names no folder. One who starts afresh loses the price.

**Cause.** `crates/thistle/src/node/join.rs` opens the ticket's store with no setting aside and no context.

**Fix.** The join sets the damaged store aside, says so, and goes on from what the network shows. Any other failure to open it names the folder, and says to keep the node's directory.

**Test.** `a_paid_join_resumes_although_its_progress_is_damaged`, in `crates/thistle/tests/commands/joining.rs`.

**Cost.** None.
