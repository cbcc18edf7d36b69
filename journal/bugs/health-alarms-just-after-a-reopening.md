# `health` called a cell stalled that had just reopened

**Found by** a test, after [the news of partial reopenings](half-reopened-cell-stays-listed.md) had changed its timing.

**How it showed.** Every node had dropped the cell within half a second, and `health` still named it 5 s later.

**Cause.** Its client's list shrank in two steps, and a client holds its list for 3 s after each change. `health` waited 5 s in all.

**Fix.** It waits that long anew after each change, up to three times. So it takes up to 15 s beside a list that keeps changing.

**Test.** `at_either_level_two_lost_members_of_a_group_are_named_and_a_third_stalls_it`, in `lab/probes/tests/audit/health.rs`, is unchanged, and failed without it.
