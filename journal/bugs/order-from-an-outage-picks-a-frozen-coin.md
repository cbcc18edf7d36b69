# An order from an outage waited on a frozen coin, and could not be cancelled

**Found by** an independent tester (a model).

**How it showed.** A server took orders while its link was down, and a cell stalled. Some were then logged with coins in that cell.

**Cause.** The coin was chosen once, and the log repeated that entry until it was decided.

**Fix.** [The gate](../one-gate.md) checks the coins at each proposal, also those of a batch, a merge or a plan.

**Test.** In `crates/wallet/tests/wallet/gate`, `an_order_from_an_outage_takes_no_coin_that_has_frozen_meanwhile`.

**Cost.** As for [its outputs](order-from-an-outage-pays-into-a-listed-cell.md).
