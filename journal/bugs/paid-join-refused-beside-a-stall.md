# A join that had paid was refused for a cell that it no longer needed

**Found by** a developer (a model), by reading, and shown on the virtual network.

**How it showed.** A join paid, and was killed before it had recorded that. Then the cell of the slot that names its payer stalled. Every later run stopped, with the price lying at the node key.

**Cause.** Without a record, the join began with the check that guards a new payment.

**Fix.** The [cancel](stopped-join-pays-later.md) that follows such a stop also says whether the wallet has paid. If so, the join takes the receipt and goes on.

**Test.** `a_join_that_has_paid_goes_on_although_the_slot_of_its_payer_has_stalled`, in `crates/join/tests/join/stalls.rs`.

**Cost.** None.
