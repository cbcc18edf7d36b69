# A restart swept to the old address

**Found by** an independent tester (a model).

**How it showed.** A sweep waited in an outage. The server restarted with another `--sweep-to`, asked for a cancel, and paid the old address 3 s later.

**Cause.** A stored order goes on after a restart, and the new address only stopped the next sweep.

**Fix.** A sweep that an earlier run left undecided is refused. See [one count of all](../one-count-of-all.md).

**Test.** `a_sweep_that_an_earlier_run_left_waiting_is_never_paid`.

**Cost.** A `move-to` that timed out is not finished by `sync`, and must be repeated.
