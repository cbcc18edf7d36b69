# Two `submit`s both said `repeated: false`

**Found by** an independent tester (a model).

**How it showed.** Two calls that met at one server both claimed the payment. The plan was paid once.

**Cause.** Each took the log's having the plan for its own record's having counted.

**Fix.** A plan's record waits for all that its copy has proposed, and [the gate](../one-gate.md) withdraws it if it would not count. A call whose record was withdrawn is a repeat.

**Test.** In `crates/wallet/tests/wallet/gate`, `of_submits_at_once_all_but_one_are_repeats`.

**Cost.** A `submit` may wait one round trip for its copy's other payments. Two desks whose clocks read the same millisecond write the same entry, and the log cannot tell whose it took.
