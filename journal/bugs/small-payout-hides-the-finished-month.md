# A small payout let a correction close another month

**Found by** an independent tester (a model) of the fixes to payouts. Release 0.5.0 has it too.

**How it showed.** March was cancelled and corrected, and a retry finished it. `2027-03-late` paid a stranger an amount that the correction had too. April was interrupted. The correction closed April, and paid March again.

**Cause.** [The earlier fix](takeover-closes-another-month-and-pays-again.md) looked only at the last finished payout that shares a cell.

**Fix.** A takeover that would close another month looks at all before that one too. It needs names that are months.

**Test.** `no_small_payout_lets_a_correction_close_another_month` in `crates/wallet/src/payout/edit_tests.rs`.
