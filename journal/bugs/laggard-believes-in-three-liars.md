# A node that lags can believe in a group with too many liars (open)

**Found by** the simulator, as seeds 2047738 and 1026428. They were [answered by widening the premise](../exact-oracle.md#the-oracle).

**How it showed.** A node learnt true facts in another order than they were made. For a moment its roster had a group with `f+1` liars, which never existed, and it sealed on their word or took a forged seat from them.

**Cause.** Nobody orders the facts, so a roster may be any subset of them.

**What we considered, on paper.**

| Idea | Why it does not fix it |
|---|---|
| Trust no group that lasted less than a turn. That is what both seeds show | Liars choose when a node hears each fact, so they can make the group last. The test below does. |
| Believe `2f+1` members in place of `f+1` | Two majorities of such a group may share only liars, so it can save both halves of a double spend. |
| Have each fact name those that its jury knew, and adopt those first | It narrows the fault to facts that were made at about the same time, and does not end it. It would change every fact, and how far nodes learn and forget them. |

**Why no rule for a single node can fix it.** Let an honest node's join and an honest member's eviction be certified at about the same time, neither jury knowing of the other. With both, or with the join alone, the group has `f` liars.
With the eviction alone it draws in one more. The join came first, so that group never existed. But nodes that have heard only of the eviction see exactly what they would if nobody had joined and the node
that is drawn in were honest. There they must seal and serve, however long the network takes to deliver anything else. So they do here. Only an agreed order of the facts would tell the two apart, and that is the ledger which Thistle must do without.

So the premise has to speak of the groups that honest nodes see, as [the manual](../../docs/membership.md#limits) does.

**Test.** `a_node_that_learns_true_facts_in_a_false_order_saves_no_second_spend` in `crates/handover/tests/handover/excuses.rs`, marked as expected to fail.
