# A `submit` that had timed out beat a later cancel

**Found by** an independent tester (a model).

**How it showed.** A desk lost its link as a `submit` won the turn. A cancel was stored there while no node had the plan. When the link returned, the plan paid.

**Cause.** A cancel took back only the dispatcher's intents.

**Fix.** [The gate](../one-gate.md) knows every undecided record that pays. A cancel withdraws it, and bars it in later turns.

**Test.** In `crates/wallet/tests/wallet/gate`, `a_cancel_beats_a_submit_that_has_reached_no_node`, and the storm.

**Cost.** None.
