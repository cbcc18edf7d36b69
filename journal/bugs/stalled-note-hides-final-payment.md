# A paid invoice was open at a copy that met its note in a stall

**Found by** an independent tester (a model) of clients' records.

**How it showed.** A shop crashed before it had archived. A cell stalled. The standby asked for the money again.

**Cause.** A claim that touched a stalled cell counted as answered, and nobody asked whether it was final.

**Fix.** It asks, and credits a final payment. If the paid key itself is stalled, and no parent rules the payment out, the wallet has stalled records, and the invoice with that memo is `unknown`.

**Test.** `a_payment_that_was_final_before_a_stall_is_credited` and `a_payment_whose_own_key_is_stalled_may_be_final`, in `crates/wallet/tests/wallet/completeness.rs`.

**Cost.** Junk whose key and parents are all in a stalled cell looks the same as such a payment. It keeps the balance and the list of invoices incomplete until the cell reopens, or for 30 days. Other single invoices are still answered.
