# A recipient kept the money and voided the payer's proof

**Found by** an independent tester (a model) of cheating payers and liars, on real processes.

**How it showed.** A recipient with a program of its own settled a payment, spent the coin, and then signed something else with the paid key. That cost it nothing, since a burn stops only direct children.
The payer's proof had passed, and now failed for good: "the recipient has burnt the payment". `payout --status` still said `collected`.

**Cause.** A proof failed whenever the paid key was burnt, whatever had been saved before.

**Fix.** It now asks what it asks of an unburnt key: whether the marks are of a spend of this payment. Three marks that name the paying transaction include an honest one, so that was saved, and the recipient has signed it away.
A majority cannot be required, since two liars could then void the proof. So a settle that had 3 or 4 marks when its recipient burnt it passes too. Only the recipient can bring that about.

**Tests.** `a_recipient_cannot_void_the_proof_of_a_final_payment` and `a_paid_key_that_burnt_after_spending_another_coin_makes_no_proof_final`, in `crates/wallet/tests/wallet/false_proofs.rs`.

**Cost.** One or two more reads for the proof of a burnt key.
