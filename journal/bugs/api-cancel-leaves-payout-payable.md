# api-cancel-leaves-payout-payable

**Found by** a developer (a model), from a tester's lead.

**How it showed.** The API and the library answered "not paid" to a cancel of a payout's name. Its waiting batch was then paid.

**Cause.** Only the command looked for batches.

**Fix.** All three call `Wallet::cancel_by_name`. The register's encodings moved into the wallet crate for it, unchanged.

**Test.** `a_program_cancels_a_payout_by_its_name` in `crates/thistle/tests/commands/interrupted_payouts.rs`.

**Cost.** A cancel reads the archive. If a stalled cell hides part of that, it gets 504. An exception for ids that this copy was asked to pay [was wrong](cancel-says-paid-for-unpaid-id.md), since a payout may have the same name.
