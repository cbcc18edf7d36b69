# A restart renews a juror's trials (open)

**Found by** the simulator, before 0.3.0. Its script was then changed from crashes to cuts. An independent reviewer (a model) put the crashes back.

**How it shows.** Five neighbours crash in turn, twice, each for up to 6 s. All ten crashes end in a quick eviction, in 20 of 20 seeds. When they are cut off instead, the later ones get the grace period.
The harm is needless handovers. No check of safety fails.

**Cause.** A juror backs only 3 quick evictions in a row, and counts them in memory.

**Not fixed.** No fix was tried, for lack of time. The count could be stored. Or a juror could start with no trials left, which would slow evictions after every restart nearby.

**Test.** `a_group_whose_members_crash_in_turn_is_not_all_evicted_quickly` in `lab/sim` plays the script `crashed-out`, and is expected to fail.
