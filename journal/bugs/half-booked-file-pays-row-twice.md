# half-booked-file-pays-row-twice

**Found by** an independent tester (a model) of payouts.

**How it showed.** A run was killed between two pages of the register. A corrected file was paid, and then the first paid the same row at its old amount.

**Cause.** A file that had booked anything was never checked for edits again.

**Fix.** Every run checks its new rows against all that the payout's other files have booked.

**Test.** `a_half_booked_file_is_checked_against_what_was_booked_since` in `crates/wallet-cli/src/payout/tests.rs`.

**Cost.** None.
