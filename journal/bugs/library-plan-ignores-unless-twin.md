# `plan_payment` ignored `unless_twin`

**Found by** an independent tester (a model).

**How it showed.** Two equal payments by trips were both paid, although the second was wanted beside no twin.

**Cause.** Only the placing of an order read the condition.

**Fix.** A plan holds it. Planning and [the gate](../one-gate.md) ask the same function.

**Test.** In `crates/wallet/tests/wallet/gate`, `a_plan_that_is_wanted_beside_no_twin_is_neither_made_nor_paid_beside_one`.

**Cost.** Such a plan needs an upgraded signer.
