# A node that lags can believe in a group with too many liars

This is fixed for a node that lags, and for a first roster. For facts that are made at the same time it is a limit.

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

**Checked** by a model that did not write the proof. It holds for facts that were made at about the same time, and for those only. A node that had been away for a month could be fed that month's departures alone,
or a liar's join without an earlier liar's departure. Nothing makes that unavoidable. These ways to close it lost on paper:

| Idea | What stands in its way |
|---|---|
| Sign the zone's view into each fact, and otherwise take a whole zone on 3 equal digests | After a power cut a group's 5 honest members can each hold another subset. No 3 digests are equal and no certificate fits, so none ever adopts anything. Going back to single facts after a time lets liars wait for that. Jurors with different views also cannot sign one fact. |
| Adopt the facts that 3 members hold, all in one step | Two liars choose which facts of one honest member reach 3. |
| Trust for a seal only the witnesses of the node's own base | A node that was long away finds none of them. It also leaves the groups that a node asks about parents. |
| Have each signer and holder name its zone's members, and adopt a fact together with all that `f+1` of them name | It asks for inclusion, and not equality, so it cannot deadlock in that way. It is the likeliest. But it changes certificates, holders' words and bulletins, since a far zone's false group can vouch for a parent. And [a fact that few can prove](lone-roster-fact.md) would hold up every later one that names it. |
| Seal nothing after an absence until a quorum confirms that nothing is lacking | The false group is trusted for more than seals: it proves further facts, and could be that quorum. |
| Adopt freely under a lease that a quorum renews, and otherwise in one step | It needs a clock and steady traffic, and liars still choose among the facts of one lease. |
| Poll a quorum before every fact | It needs no clock, but 12 messages a fact at every node, where there are 2. |
| Sign the sum of the stages around the seat | Far nodes forget left facts, and cannot work it out. |

An independent reviewer (a model) agrees. The two juries share an honest member, which could name one fact in its vote on the other. But it may have voted for the eviction first, so the group with 3 liars
stays possible whenever the facts overlap in time.

**Fix.** It is the first idea of that table, with its two obstacles removed. [The manual](../../docs/membership.md#the-order-of-facts) has the rules.

- Each juror signs its *own* surroundings, so jurors with different views still make one certificate. That proves the fact, and is adopted at once only if all 5 are the node's own.
- Otherwise the fact is pending. Pending facts spread like any others, so after a power cut all come to *expect* the same members, though none has them. A majority that expects them adopts them.

By induction, each group that an honest node has is one that another honest node had, or one that a majority of a jury or group there came to with all that it knew. A false group thus needs such a majority to
lack a fact. That majority could as well certify a departure itself, which is the case of the proof above.

Three matching signatures would not do: a stale juror vouches on the word of others, and would name its old surroundings beside two liars.

**What went wrong on the way.** Departures from a fleet of one group draw nobody in, so they were at first adopted at once. A sleeper then took three departures before the joins that had preceded them, and no certificate fitted any more.
They now need a poll of `f+1`, and a pending certificate is tried again after each change.

The nodes of a returning machine also filled its link with copying, and their polls queued behind that. In `thistle-lab outage --nodes 640 --machines 20 --absent-s 70 --after-s 30`, once each, the p99 of payments
rose from 494 ms to 1,220. Hurrying the polls that requests wait for was a wrong guess: 1,354. Not repeating a poll that nobody has answered gave 729, and letting polls hold up a start for 0.6 s gave 453.

**Cost.** 4 bytes for each signature and each fact in a bulletin. A fact that does not fit takes a round trip with one group, and with its jury if it is near. One lying juror can make its facts fit nowhere.
A node that knows no group with 3 holders can no longer cross a gap in the chain of certificates, and needs its seeds. Traffic at full size has not been measured again.

**A first roster** is fetched in pages, each on 3 equal digests. Two lying seeds and a stale one could make some pages older than others, and a group on the border of two then mixed their ages.

| Idea | Result |
|---|---|
| Confirm the whole sum, or name one version in each page | Not built. At full scale a fact comes every second or two, and a fetch takes longer. Seeds would have to keep old versions, and 3 would have to share one. |
| End each page at a scope's border | Not built. A scope can have any number of idle seats, so a page would have no bound. |
| Ask the seeds for the members of each scope that lies on several pages, and fetch only those again that 3 deny | Chosen. It uses the polls' message, and costs one round trip for a roster of 128 facts or more. |

In one run of `bootstrap_with_two_seeds_down_while_the_roster_changes`, a roster of 40,000 that changed 10 times a second took 4.2 s of simulated time, and 5.6 s at 5% loss.
While a seed stays stale, two liars who win every race can keep a scope of several pages from passing. The newcomer then waits.

**Tests.** `crates/membership/src/tests/false_order.rs`, and the simulator's `chosen-facts` with the mutants `any-surroundings-fit`, `liars-confirm-members` and `few-expect-members`.
`liars_that_meet_in_one_order_of_two_concurrent_facts_can_save_a_second_spend`, in `crates/handover/tests/handover/excuses.rs`, pins the limit.
