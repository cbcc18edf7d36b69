# Three leavers take a ruling along

This is fixed, but for the cases under *What is left*.

**Found by** an independent tester (a model) of [the fix that caused it](farewell-hides-a-missed-group.md), on real processes.

**How it shows.** Two members have marked a spend whose parent is burnt, and it reads as unsaved. A third is down while three others retire. Once it is back, the spend reads as undecided for good.
One mark, two members down and three retirements in a row do the same.

**Cause.** No ruling is possible while the member is down, and the leavers are released after 15 s all the same. A ruling needs 5 of the old group to list the groups that they have had.
A farewell lists none, and what the leavers had answered is not kept.

**Fix.** A sealed member stores each leaver's list, in `crates/node/src/replication/partings.rs`, and later rulings count it. The view of that answer was in use, so the leaver's groups had no later successor.
What an answer says of marks and words is not kept: an old "no word" beside a new farewell could clear a marker. A longer wait alone would only have moved the limit.

**Tests.** `lone_marks_are_ruled_out_once_a_member_is_back_that_was_down_while_three_retired`, and `and_although_all_others_have_restarted_before_it_is_back`. No mutant takes out the conditions under which a list is kept.

**Cost.** A row for each leaver and open case, of 112 bytes for each group that it lists.

**What is left.** A leaver that goes unheard for 130 s leaves no list, and counts as [lost](evicted-marker-counts-as-a-denier.md).

And joins can do the same as retirements. A newcomer never had the view that a ruling starts from, so it cannot rule, and takes the ruling of 3 others. If a member that is down holds the ruling up until fewer than 3 of the
old group are left that can rule, none follows. `and_although_the_three_had_been_displaced_before_they_retired` is expected to fail. Holding a displaced member for its list when it retires was built, and changed nothing there:
only one stayer was there to keep the lists. A fix would let a newcomer rule from the lists of `f+1` old members in place of its own. That has not been worked out.

**Checked** by an independent reviewer (a model), by reading. Nothing here proves that the rest has no fix, so it stays a known issue. A stored list keeps no marks or words, and is used only for views that the node has had.
Passing over a group with a member that is gone is safe only because the views that were in use form a chain. No fault was found, and no mutant tests that rule.
