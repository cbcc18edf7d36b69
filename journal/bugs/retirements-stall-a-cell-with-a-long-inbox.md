# Retirements stall a cell with a long inbox

**Open.** **Found by** an independent tester (a model) of the core.

**How it shows.** Five of 12 nodes retired while an inbox held 60,000 notes. They went after a minute, and the cell stalled with no node silent. A payment to that wallet stayed open, and the cell had not reopened 100 s later.

**Cause.** `Standbys::are_ready` waits 60 s at most, however well a successor is getting on. [This copy takes far longer](one-long-inbox-slows-a-repair.md), so three members of the new group are unsealed. By reading, any long copy does the same.

**Left to try.** Keep a leaver while the group needs it for a majority and a successor still makes progress. That needs a bound, or a liar that feigns progress holds it for good. Leaving and standing aside share this wait.

**Test.** `leavers_wait_for_successors_that_copy_a_long_inbox`, in `crates/node/tests/node/long_inboxes.rs`, is expected to fail.
