# `retire` skipped its check while the node was starting

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** In a network of 7, `retire` on a node that was still starting did not refuse. The node stayed `retiring`, and deleted its key when an eighth joined.

**Cause.** The command counted the members once, and only if the node was a member at that moment. The node stored the wish unchecked.

**Fix.** The node checks, as in [retire-on-empty-store](retire-on-empty-store.md). The command asks again until the node has started, and then gives the reason.

**Test.** `seats::retire_waits_for_a_node_that_is_starting_and_then_refuses_if_it_is_needed` in `crates/thistle`.

**Cost.** A `retire` that is interrupted while the node is starting has changed nothing, and must be run again.
