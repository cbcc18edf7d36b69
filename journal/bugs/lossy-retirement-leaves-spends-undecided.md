# Packet loss during a mass retirement leaves spends undecided

This is open.

**Found by** an independent tester (a model) of [the fix that caused it](farewell-hides-a-missed-group.md), on real processes.

**How it shows.** 14 nodes hold 200 lone marks that read as unsaved. 7 retire together while 10% of datagrams are lost. Afterwards some read as undecided for good, and an audit lists them as disputed.

**Cause.** A ruling needs all its answers in one round, and each takes several datagrams. About 4 rounds fit into the 15 s after which the leavers are released, heard or not.
Then [they have taken the ruling along](leavers-take-the-ruling-along.md).

**Test.** `lone_marks_are_ruled_out_although_the_answers_of_three_leavers_are_lost_for_a_while` is expected to fail.
