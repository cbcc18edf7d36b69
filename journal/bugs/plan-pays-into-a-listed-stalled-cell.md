# A plan paid into a cell that was listed during its trip

**Found by** an independent tester (a model).

**How it showed.** `submit` exited 0, and froze up to half of a large coin's change. At times a merge landed in the cell, and took the whole wallet.

**Cause.** A plan's outputs avoid only the list that it holds, and `submit` checked only inputs.

**Fix.** [The gate](../one-gate.md) checks every output and each recipient's inboxes. `submit` says `stalled`, and the plan is not void.

**Test.** In `crates/wallet/tests/wallet/gate`, `a_plan_waits_for_a_stall_that_has_one_of_its_outputs`.

**Cost.** A large plan nearly always has an output in a new stall. It then waits, or is cancelled and made again.
