# A correction paid again unless the log had a cancel of the payout's name

**Found by** an independent tester (a model) of payouts. Release 0.5.0 has it too.

**How it showed.** A cancel timed out in an outage, or named a batch of a payout with no `--id`. Another copy then finished the payout. A takeover with new amounts and memos closed nothing, and paid everybody again.

**Cause.** [The earlier fix](takeover-of-a-finished-payout-pays-again.md) knew only logged cancels of a payout's name.

**Fix.** A cancel that is only stored counts too, and so does that of a batch.

**Test.** `a_correction_heeds_a_cancel_that_had_no_answer_or_named_a_batch` in `crates/wallet/tests/wallet/refused_payouts.rs`.

**Cost.** Four reads for each booked batch, at each check.
