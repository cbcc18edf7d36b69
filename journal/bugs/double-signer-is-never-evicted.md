# double-signer-is-never-evicted

**Found by** an independent tester (a model) of the wires.

**How it showed.** A member gave a wallet valid acknowledgements of two spends of one key, and kept its seat.

**Cause.** It padded both paths with hashes that verifying ignores, so the accusation fitted no message.

**Fix.** Decoding drops the padding.

**Test.** `a_padded_acknowledgement_arrives_short_and_still_convicts_its_signer` in `crates/protocol/tests/bounds.rs`.

**Cost.** None.

**Not chosen.** Refusing a long path. Wallets of 0.5.0 still count such an acknowledgement, and their accusations would then be refused too.
