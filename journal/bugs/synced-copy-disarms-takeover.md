# synced-copy-disarms-takeover

**Found by** an independent tester (a model) of fixes. No release had it.

**How it showed.** A payout was killed just after its batch was decided, and a second copy ran `sync`. The first corrected the row's amount and memo, as the manual says, and the payee got both rows: in 33 of 42 kills that left a batch waiting.

**Cause.** A fix of [finished-payout-taken-for-cut-short](finished-payout-taken-for-cut-short.md) took a batch that the archive shows as paid for one that a run has reported. Any copy's sync writes that record.

**Fix.** That fix is undone.

**Test.** `a_row_that_only_the_sync_of_another_copy_has_seen_paid_is_not_paid_again_corrected` in `crates/thistle/tests/commands/interrupted_payouts.rs`.

**Cost.** The older bug, a needless refusal, is open again.
