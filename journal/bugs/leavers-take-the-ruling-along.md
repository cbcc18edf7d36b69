# Three leavers take a ruling along

This is open.

**Found by** an independent tester (a model) of [the fix that caused it](farewell-hides-a-missed-group.md), on real processes.

**How it shows.** Two members have marked a spend whose parent is burnt, and it reads as unsaved. A third is down while three others retire. Once it is back, the spend reads as undecided for good.
One mark, two members down and three retirements in a row do the same.

**Cause.** No ruling is possible while the member is down, and the leavers are released after 15 s all the same. A ruling needs 5 of the old group to list the groups that they have had.
A farewell lists none, and what the leavers had answered is not kept.

**Test.** `lone_marks_are_ruled_out_once_a_member_is_back_that_was_down_while_three_retired` is expected to fail.
