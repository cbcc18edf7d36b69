# A restart renewed a juror's trials

**Found by** the simulator, before 0.3.0. Its script was then changed from crashes to cuts. An independent reviewer (a model) put the crashes back.

**How it showed.** Five neighbours crash in turn, twice, each for up to 6 s. All ten crashes end in a quick eviction, in 20 of 20 seeds. When they are cut off instead, the later ones get the grace period.
The harm is needless handovers. No check of safety fails.

**Cause.** A juror backs only 3 quick evictions in a row, and counted them in memory.

**Fix.** The number of trials that it owes is on disk, rounded up. Starting every juror with none was not tried, as it would slow evictions after every restart nearby.

**Test.** `a_group_whose_members_crash_in_turn_is_not_all_evicted_quickly` in `lab/sim` plays the script `crashed-out` on 20 seeds.

**Cost.** Up to two small writes for each trial. After a rolling restart, a real loss may take the grace period for up to 15 s.
