# A node that restarted beside a stall never started

**Found by** an independent tester (a model) of groups, on real nodes.

**How it showed.** Four neighbours were lost, and could not be evicted. A node that had all four as jurors was restarted, and stayed `Starting`. A cell of its that had only two members down stopped.

**Cause.** Only jurors kept a node's stamps, and a start needed 4 of the 7. But a node also serves in groups that share little with its jury.

**Fix.** All who share a group with the node keep its stamps. It starts on 4 jurors, or on 4 members of one of its groups that each give one of its own stamps back. Two of those are honest, and were stamped as promptly as jurors.
The counter covers the whole disk, so that confirms it for all cells. A member that has not answered is not heard in any handover, as was already so for jurors.

**Tests.** `a_node_that_restarts_with_four_jurors_lost_serves_its_working_cell` fails without the fix. `an_old_disk_serves_nothing_although_its_jury_is_lost`, beside it in `crates/node/tests/node/restarts.rs`, guards the other side.
The tester's script and its control pass.
The fix was once held back, since its new schedule failed two tests of the log. Both were true bugs: [open pages](open-pages-starve-a-copy.md) and [a late clock](late-clock-wins-a-stale-turn.md).

It also let the mutant `log-page-in-one-cell` survive. Its test left it to chance whether a page had a slot in the one open quarter, and now opens the first page's own.

**Cost.** A round of stamps goes to up to 28 nodes and not 7, and each start asks as many.

**What is left.** Release 0.5.0 stamped only jurors. So a node that is first upgraded while 4 of them are gone still waits for one.

| Attempt | Outcome |
|---|---|
| Count "no stamp" from any member as a pass | Rejected on paper: members that were never stamped can expose nothing. |
| Confirm each cell by its own group | Not built. It needs a node that is half started, and proves no more. |
| Count the answers only when one arrives | A node whose roster caught up after the last answer never started. `a_draw_whose_only_member_returns_after_its_holders_have_gone_is_replaced` showed it. |
