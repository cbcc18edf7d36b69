# An order from an outage paid into a cell that was listed meanwhile

**Found by** an independent tester (a model).

**How it showed.** A server took an order while its link was down, and a cell stalled. Once the link was back, up to 10 of the 40 outputs went there.

**Cause.** Outputs were steered once, and the log repeated that entry until it was decided.

**Fix.** [The gate](../one-gate.md) checks the outputs at each proposal, and a withdrawn order is steered anew. A copy that has lost the network proposes nothing until a group has brought the list.

**Test.** In `crates/wallet/tests/wallet/gate`, `an_order_from_an_outage_pays_into_no_cell_that_was_listed_meanwhile`.

**Cost.** About three round trips for a payment that is drafted again, and one for the first after an outage.
