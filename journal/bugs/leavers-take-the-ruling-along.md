# Three leavers take a ruling along

**Found by** an independent tester (a model) of [the fix that caused it](farewell-hides-a-missed-group.md), on real processes.

**How it shows.** Two members have marked a spend whose parent is burnt, and it reads as unsaved. A third is down while three others retire. Once it is back, the spend reads as undecided for good.
One mark, two members down and three retirements in a row do the same.

**Cause.** No ruling is possible while the member is down, and the leavers are released after 15 s all the same. A ruling needs 5 of the old group to list the groups that they have had.
A farewell lists none, and what the leavers had answered is not kept.

**Fix.** A sealed member stores each leaver's list, in `crates/node/src/marks/leaver_accounts.rs`, and later rulings count it. The view of that answer was in use, so the leaver's groups had no later successor.
What an answer says of marks and words is not kept: an old "no word" beside a new farewell could clear a marker. A longer wait alone would only have moved the limit.

**Tests.** `lone_marks_are_ruled_out_once_a_member_is_back_that_was_down_while_three_retired`, and `and_although_all_others_have_restarted_before_it_is_back`. No mutant takes out the conditions under which a list is kept.

**Cost.** A row for each leaver and open case, of 112 bytes for each group that it lists.

A leaver that goes unheard for 130 s leaves no list, and counts as [lost](evicted-marker-counts-as-a-denier.md).

**Joins did the same.** A newcomer never had the view that a ruling starts from, so it could not rule, and took the ruling of 3 others. If a member that was down held the ruling up until fewer than 3 of the
old group were left, none followed.

| Idea | Outcome |
|---|---|
| Hold a displaced member for its list when it retires | Built, and changed nothing: only one stayer was there to keep the lists. |
| Lend a newcomer the starting view of `f+1` others | On paper. Their views need not be equal, and the next newcomers would lack the leavers' lists. |
| Pass on the part of the ruling that is done | Built. |

**Second fix.** Finding all groups that were in use needs only 5 answers from each, so an absent member does not hold that up. In each view a member therefore stores a *shortlist*: sets of members such that,
if the spend was saved before that view, `f+1` honest markers lie in one. Two such lists can be intersected, and a member can be struck off once `f+1` lists clear it, so they pass to newcomers. The code is in `shortlists.rs` and `inquest.rs`.

A first version kept only the sets, and failed with two markers and one member down. Four unmarked answers cannot show that a leaver left no word, and later newcomers had neither its answer nor its farewell. So a list also says who is still unheard.

It costs a row for each such case, and a second question beside the one from the case's start, which stays since liars can lengthen a list. A list holds 16 sets. So it stops following if 16 members leave while one is unheard and is not evicted.

`and_although_the_three_had_been_displaced_before_they_retired` and `and_although_the_group_was_replaced_twice_over_meanwhile` test it. No mutant aims at shortlists.

**The first fix was checked** by an independent reviewer (a model), by reading. A stored list keeps no marks or words, and is used only for views that the node has had.
Passing over a group with a member that is gone is safe only because the views that were in use form a chain. No fault was found, and no mutant tests that rule.
