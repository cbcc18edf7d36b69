# Two liars could make a joiner lose its ticket

**Found by** the draw's designer, by [argument](../draw.md#what-is-left). [Bad shares](ticket-lost-to-bad-shares.md), their other way, is fixed. The liars gain nothing, and the loss is one price.

**How it showed.** The joiner dies as it sends its draw, which only the liars get. It stays away until the draw is stale, and signs another. The liars show both signatures to the first member that has the new one. The key burns before either is saved.

| Attempt | Outcome |
|---|---|
| Have members pass over the stale draw | Built, for [orphans](ticket-lost-when-its-only-holder-returns.md). It does not help here: a proof of a burn holds only two signatures, so a member cannot tell that one is of a stale draw. |
| Ignore a bare signature as the rival of an unsaved draw | Built, and taken out. The first test passed, but a lying member offers the rival inside a record, as the second does. |
| Also ignore rivals that come by copying, unless 3 members have marked them | Built, and taken out. Both tests passed, but the simulator's `burnt-draw` failed on 2 seeds of 6 with "a rival burns its key". A member's cursor also moves past what it ignores, so its next seal would no longer bring it every draw that may be saved. The rule against a second pick rests on that. |
| Let a marked draw count despite a rival | Unsafe, on paper. One honest member may have marked the first draw. With the liars that is 3 words, so a later group marks both, and the joiner picks. |
| Count a mark that was made before any rival was known | On paper, the liars need only be quicker than the third honest mark. |
| A new draw key, once 5 members have signed that the last has no mark and will get none | Not built. It seems sound, but the liars can withhold their signatures once a single honest member has a mark. So it too leaves a case. |

**Fix.** Each of those attempts tried to make a leaked signature harmless. [An escrow](../draw-escrow.md) keeps it from leaking: liars get it only when the honest members do, and those then save and open the draw.
Its tests are in `crates/join/tests/join/escrows.rs`, and the simulator's `late-escrow`.

## Resumed draws

An independent reviewer (a model) found that a draw was resumed for as long as it was fresh. With 2 holders gone, one more departure between its approval and its write made it stale, and one liar
then had the signature. With 1 gone, the two liars could step out themselves.

**Fix.** A draw that is not brand new is sent only if it stays fresh with any 2 members gone: it has all 7 holders, and 5 dealers. Otherwise the joiner waits out its escrows and replaces it.
That is safe only if it was never sent without an escrow, so such orders have a variant of their own. A brand new draw is exempt, or liars that cut it to 3 dealings could stop every join.

**Tests.** `nor_does_one_that_is_the_third_to_go_since_it_was_dealt` and `a_resumed_draw_is_replaced_if_any_holder_has_gone_and_only_then`, in `escrows.rs`.

**Cost.** Those joins wait 57 s more.

Two liars can still cheat 2 slow members, if a third goes within the same minute. That is 5 faults in one group, which is [beyond what it bears](../../docs/tickets.md#limits).

## Draws of earlier releases

The signature of a draw that an earlier release has sent may be out, and nothing takes that back.

**No fix exists if the liars strike before the upgrade.** They wait until they are 2 of the last 3 holders, and offer the draw as a record. Release 0.4.0 saves it, the honest holder reveals its share, and the liars
say no more. One share opens nothing, so only another draw can give this joiner a seat. But every honest member has seen just what it would see if the liars were the joiner's own, which then has 3 shares and knows
its position. Any rule that gives the first joiner another draw gives the second a second pick.

**That proof does not cover liars that strike after the upgrade.** These were tried on paper, before [the waiver](#the-waiver):

| Attempt | Outcome |
|---|---|
| The joiner burns its draw key, and gets a second once 5 members show the burn and no mark | Unsafe. A newcomer need not get the mark of a burnt key, so after one departure 2 liars can have a saved draw denied. |
| The same, if those very members had read as empty before the burn | Safe, but a joiner that dies after the burn and outstays them loses its ticket, with no liar at all. |
| A second draw key that follows from the first. Each key's draw is opened only if, once it is saved, the other key reads as absent | It seems safe, needs no new record, and would pass both tests. But while 3 or 4 holders are left, members take the old draw as a copy, and the two then block each other. Not built. |
| The same, and members take a stale draw only once its holders have shared it anew | It may close the rest. It adds a protocol to the rule against a second pick, for joins that can no longer begin. Not built. |

## Checked

An independent reviewer (a model) checked the proof against the code of 0.4.0, and looked for a simpler fix.

**The proof holds.** `orphans.rs` passes over a copied draw only once fewer than 3 holders are left, and `is_unfit` lets a member mark a draw that it holds if that was ever fair.
`nor_by_having_it_saved_when_they_are_two_of_its_last_three_holders` played the attack on upgraded nodes too: the draw was saved, and the join did not end.
The proof assumes that the 4 holders who left never answer again. Any 2 of them could open the draw.

**That test also widens what is left.** Liars that strike after the upgrade need no burn. So a fix that only makes the burn harmless would pass the first two tests, and save no ticket from liars that hold shares.

**The flag day gives less than it seems to.** Every node restarts, so each could refuse any draw of an earlier release that is not on its disk. But that binds only the members of that day.
A later one gets a saved draw on as little as one honest word, and cannot tell that from a liar's. The bug needs 3 members replaced, so there always are newcomers.

| Attempt | Outcome |
|---|---|
| Refuse all old draws that are new to the member, at a seal too | Unsafe. A group can then forget a saved draw whose position the joiner knows. |
| Void every old draw that has no admission, and give each ticket a new draw key | Unsafe. The colluding joiner of the proof has no admission either. |
| Sign replacements in another form, which only a whole draw can burn | Members could then see that the rival is an orphan. But a record holds one spend, so a newcomer that is given both has to keep both, which changes copying. It does nothing while 3 or 4 holders are left. |
| The second key, and a draw is an orphan as soon as it is stale | It needs no resharing. But a draw that honest members had half saved, and that 4 honest holders would open today, is then dropped, and 2 liars that claim a mark can keep it from reading as absent. |

**The second key with resharing was not built.** No flaw was found in it, but it is neither small nor whole:

- A ticket does not say which release bought it. So every opening, also of new joins, would have to read a second cell first, and would wait while that is stalled. That wait lies in the one window in which
  [departures lose a ticket for good](../draw-escrow.md#what-no-design-can-save). Sparing new joins takes a third form of ticket.
- Successors must agree on whose sub-shares they use, which is why [resharing was rejected](../draw.md#churn-voided-paid-tickets) before.
- "A key has one saved spend" would no longer rule out a second pick by itself. A fault in its successor lets an attacker aim nodes, whereas this bug costs one price and gains the liars nothing.
- If 0.4.0 sent both a draw and its replacement only to liars, they can still burn the first key after the upgrade. A burnt key does not show whether a draw was saved there, so the second could never be opened.

## The waiver

The first of those attempts had failed because a later group could deny a saved draw. Members now [abstain](saved-spend-denied-after-a-handover.md) until they have ruled that out, under a burn too. So it was built, with
the rules below. The draw bears its form, and the ticket does not, so new joins read nothing more. Nothing is reshared.

| Rule | Why |
|---|---|
| An earlier release's draw gets a first-hand mark only from a member that holds an escrow of its key. | Liars alone cannot have it saved. |
| Once 5 members deny it, the joiner writes a *waiver*: a draw of nothing, which members record and never mark. | No draw is saved beside a waiver. |
| The joiner then draws with its *second key*, which follows from the first and has its own group. | The liars' signatures cannot burn that key. |
| A member marks that draw only if the first key is *void*: 5 of its members hold the waiver or a burn, have no mark, and do not [abstain](../../docs/protocol.md#after-a-change-of-view). | No draw was saved there, and none can be. |
| A draw that cannot be denied for 2 minutes is finished through an escrow, if 3 holders approve it. While the second key's cell is stalled, a stale one that no member shows is replaced at the first key. | A waiver would lose the ticket. |
| A member that has a burnt key's admission never calls it void. | An earlier release may have lost its marks. |

**No second pick.** Suppose that 5 members call the first key void, and 5 save a draw there.

- If the save was in an earlier view, 5 members that do not abstain have denied a saved spend. The rulings exclude that.
- If both were in one view, they share an honest member. Had it spoken first, it would have shown its mark. Otherwise it knew a rival, and did not speak.
- If the save was in a later view, its honest members had sealed, and so had the waiver or the burn. They did not speak.

The second key follows from the first, has at most one saved spend, and has other secrets. No member [forgets a mark](forgotten-draw-gives-a-second-pick.md).

**No loss.** Suppose that no honest node had a mark or a burn at the first key when it was upgraded, and that 5 honest members of each of its groups answer until they are released.
The first honest mark would have to be first-hand, which takes the joiner's escrow. The joiner gives that for a draw that has all its holders and no rival, which is then saved and opened. Any other has no honest mark, so 5 members deny it.
They also take the waiver, whatever liars have shown them. So the key is void, and the second key's draw is as safe as a new join's. If the second key's cell is stalled, the joiner runs the old risk of a burn.

| Rejected | Why |
|---|---|
| Mark an old draw while it is fresh | Liars show it to one honest member as it goes stale. That mark and their two words then block both ways. |
| Have the flag day decide: a member that sealed without the draw knows that it was never saved | No old draw could then be finished without its joiner, and newcomers that come together need the leavers' word all the same. |
| Put the second draw beside the first, as a settle is | Every spend's address follows from its key. A second key needs no new kind of record. |

## What else it took

| Fault | Shown by | Fix |
|---|---|---|
| Two liars forge a word for a member that then retires. That makes 3 that are not clear, so the key is in doubt for good. | `nor_by_forging_words_for_members_that_then_retire` | A former member that awaits its release has dropped nothing, so its own denial clears it. |
| They bury that case under 14,400 others, and the leaver goes after 15 s, unasked. | `nor_by_burying_those_words_in_junk` | With thousands of cases, releases wait until a pass brings no ruling. |
| They forge those words and show no record. Nobody ruled on them until the waiver made one, when the leaver had gone. | The same test, after a reviewer (a model) | A case is ruled on with or without a record. |
| A fresh draw with one honest mark was lost if liars denied it until the waiver came, or sent no refusal. | `so_is_a_fresh_one_that_liars_deny`, likewise | A lone fresh draw is finished, and not waived. |
| Keys that were burnt before the upgrade were never void. That missed the opened ones, and cost honest joiners their tickets. | `a_key_that_liars_burnt_before_the_upgrade_gets_a_second`, likewise | Only an admission keeps such a key from being void. Who could have had a mark lost before the upgrade had a second pick then. |

**Tests.** `crates/join/tests/join/old_draws.rs` has the three that were expected to fail. They now sign as 0.4.0 did, where they had silenced the trustees of a new join. The third requires the draw to stay unsaved.
The scripts `waived-draw`, `late-waiver` and `inherited-waiver` try for a second pick, and each rule against it has a mutant.

**Cost.** A group no longer finishes by itself an old draw that had 1 or 2 marks at the upgrade. Junk words delay each release, by at least 2 passes at 640 words a second.

Liars could still deny a draw until its waiver had burnt it. [The pardon](../draw-pardon.md) ends that, and replaces finishing an old draw through an escrow.

## What is left

A draw is *in doubt* if the members that marked it before the upgrade, the liars and those lost unheard are 3 in one group. Those three may be honest, and have saved it with 2 lying deniers.

| At the first key | Why it is lost | Test, in `old_draws.rs` |
|---|---|---|
| A draw is saved or in doubt, and has fewer than 3 honest holders | [The checked proof](#draws-of-earlier-releases): it cannot be opened, and one of the three may have revealed its share. | `a_draw_that_liars_had_saved_before_the_upgrade_with_one_honest_holder_gets_no_second`, `nor_does_one_with_an_honest_mark_and_too_few_honest_holders_while_liars_are_silent` |
| Two draws are in doubt | The same two silent members may have saved and revealed the first, or the second, and the others hear the same in both runs. Whichever draw the joiner gets is a second pick in one of them. | `of_two_draws_with_an_honest_mark_each_neither_is_opened_while_liars_are_silent` |

An independent reviewer (a model) checked the second proof, and it holds.

A group with 3 members that lie or are lost can also [stay shut](../../docs/handover.md#stalls), which costs a new join its ticket too.

Nothing bounds the words that a liar can plant. Thousands at the key itself could keep it in doubt for long, while its holders go. That has not been tried.
