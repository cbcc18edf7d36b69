# A disk that had just turned out to be old took the seat from its copy

**Found by** `copies_that_await_the_old_disks_give_way_when_those_return`, once another fix had changed its timing. A sweep then showed it on 3 seeds of 150. It has not been shown on real processes.

**How it showed.** A cut healed, and a copy with an empty store became a member. The original did not stop, but took the seat and a third incarnation. Both were members for 3 s, until the copy exited.

**Cause.** A disk that turns out to be old [asks again](waiting-copy-stops-the-real-disk.md) at the seat's address, if that is not its own. But for the second in which it first looks there, it borrows that address.
If the copy's incarnation came late in that second, it did not ask again, and no objection was due before the second ended.

**Fix.** A borrowed address does not count as its own.

**Test.** `a_node_whose_copy_becomes_a_member_just_as_it_looks_for_it_stops_and_takes_no_incarnation`, in `crates/membership/src/tests/reach.rs`. In 400 seeds of the sweep no seat took a third incarnation.

**Cost.** None.

**What stays.** A process that has yet to hear of its copy's incarnation still calls itself a member, for a few seconds. In 1 seed of the 400 all three originals exited: their reports had
reopened the group, and each copy then became a member before its original had the seat back.

A later sweep of 1,000 seeds had that once too. The three copies were then sealed members, and the test's coin could be spent, so nothing was lost. In 5 seeds a seat took a third incarnation. In the one that was traced, the copy had
exited when its incarnation took effect, and the original then refilled as a wiped node does. Four of the 5 were run on, and ended with one process for each seat and the coin spent.
