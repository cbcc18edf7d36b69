# Sweeps came more than once a minute

**Found by** an independent tester (a model).

**How it showed.** Restarts, or three copies, made 3 sweeps in 25 s.

**Cause.** Each run kept the minute in its memory.

**Fix.** It goes by the date of the last sweep in the log. A date that is over a minute ahead holds nothing up. See [one count of all](../one-count-of-all.md).

**Test.** `the_gap_between_sweeps_holds_across_copies_and_restarts`.

**Cost.** None.
