# api-cancel-leaves-payout-payable

**Found by** a developer (a model), from a tester's lead.

**How it showed.** The API and the library answered "not paid" to a cancel of a payout's name. Its waiting batch was then paid.

**Cause.** Only the command looked for batches.

**Fix.** All three call `Wallet::cancel_by_name`. The register's encodings moved into the wallet crate for it, unchanged.

**Test.** `a_program_cancels_a_payout_by_its_name` in `crates/thistle/tests/commands/interrupted_payouts.rs`.

**Cost.** A cancel reads the archive. If a stalled cell hides part of that, an id that this copy was never asked to pay gets 504.
An id that it was asked to pay is taken to mean that payment, unless a readable page has a payout of that name.
