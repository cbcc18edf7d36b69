# `submit` overtook a stored cancel of its payout

**Found by** an independent tester (a model).

**How it showed.** A `cancel` met an outage and exited 3. A `submit` at that desk then paid the whole payout.

**Cause.** The look for a stored cancel knew only the batch ids of earlier releases, and `submit` woke no cancel.

**Fix.** [The gate](../one-gate.md) matches a batch by its payout. `submit` logs the cancel, and then says void.

**Test.** In `crates/wallet/tests/wallet/gate`, `a_cancel_that_an_earlier_run_has_stored_voids_a_plan_in_the_log`.

**Cost.** None.
