# Packet loss during a mass retirement leaves spends undecided

**Found by** an independent tester (a model) of [the fix that caused it](farewell-hides-a-missed-group.md), on real processes.

**How it shows.** 14 nodes hold 200 lone marks that read as unsaved. 7 retire together while 10% of datagrams are lost. Afterwards some read as undecided for good, and an audit lists them as disputed.

**Cause.** A ruling needs all its answers in one round, and each takes several datagrams. About 4 rounds fit into the 15 s after which the leavers are released, heard or not.
Then [they have taken the ruling along](leavers-take-the-ruling-along.md).

**Fix.** A leaver's list is kept from whichever round brings it. A member holds the leaver until it has a list for each open case, and meanwhile asks every second.

**Tests.** `lone_marks_are_ruled_out_although_the_answers_of_three_leavers_are_lost_for_a_while`, and `a_leaver_whose_answers_never_arrive_is_kept_but_not_for_ever`.

**Cost.** A leaver that is not heard waits 130 s, as it does for a doubt, and costs each member a pass over its cases every second.
