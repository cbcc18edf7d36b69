# A proof passed for an address that nobody paid

**Found by** an independent tester (a model) of the money's formats.

**How it showed.** `check-proof` showed 1,000 tokens as paid, with a chosen memo, to an address whose first 68 characters were a shop's.

**Cause.** The tweak did not depend on the spend key. So anyone could subtract a tweak from a paid key, and name the result as an address.

**Fix.** The payer now derives the ephemeral key from the shown secret and both keys of the address (`Delivery::bind`), so the tweak depends on them.
Notes, nodes and recipients are unchanged. Such a proof is `thistleproof3:`. A stored plan says which derivation it has by a first counter of 255.

Older payments cannot be bound afterwards, and a forger would simply use their form. So those proofs pass only if the checker names the address,
with `--to` or `address`. For a given true address the old check is sound. Asking for a signature by the spend key would not have helped: a forger
who owns the output knows that secret.

**Tests.** `crates/wallet/tests/wallet/false_proofs.rs`.

**Cost.** One byte in each stored plan, and an argument for old proofs.

**A later lead, which is no false proof.** A payer can join a shop's scan key and its own spend key into an address, pay it, and prove that. The proof names that address in full, and that address was paid.
With `--to` and the shop's address it is refused, and it is false with the shop's address put in. `a_payment_to_an_address_with_the_shops_scan_key_proves_nothing_about_the_shop` shows all three.
A checker who compares only the start of an address can be fooled, and the manual says so. No proof can show that one holder has both keys, since the payer has neither secret.
