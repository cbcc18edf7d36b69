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

**Checked** by a model that did not write the proof. It holds for facts that were made at about the same time, and for those only. A node that has been away for a month can be fed that month's departures alone,
or a liar's join without an earlier liar's departure. Nothing makes that unavoidable, so this is a known issue, and no limit. These ways to close it were worked through on paper, and none was built:

| Idea | What stands in its way |
|---|---|
| Sign the zone's view into each fact, and otherwise take a whole zone on 3 equal digests | After a power cut a group's 5 honest members can each hold another subset. No 3 digests are equal and no certificate fits, so none ever adopts anything. Going back to single facts after a time lets liars wait for that. Jurors with different views also cannot sign one fact. |
| Adopt the facts that 3 members hold, all in one step | Two liars choose which facts of one honest member reach 3. |
| Trust for a seal only the witnesses of the node's own base | A node that was long away finds none of them. It also leaves the groups that a node asks about parents. |
| Have each signer and holder name its zone's members, and adopt a fact together with all that `f+1` of them name | It asks for inclusion, and not equality, so it cannot deadlock in that way. It is the likeliest. But it changes certificates, holders' words and bulletins, since a far zone's false group can vouch for a parent. And [a fact that few can prove](lone-roster-fact.md) would hold up every later one that names it. |

An independent reviewer (a model) agrees. The two juries share an honest member, which could name one fact in its vote on the other. But it may have voted for the eviction first, so the group with 3 liars
stays possible whenever the facts overlap in time. The other cases have no proof.

**Test.** `a_node_that_learns_true_facts_in_a_false_order_saves_no_second_spend` in `crates/handover/tests/handover/excuses.rs`, marked as expected to fail.
