# takeover-after-unknown-row-was-finished

**Found by** an independent tester (a model) of payouts.

**How it showed.** A `send` finished a killed payout while its file was being corrected. The takeover then paid the corrected rows too.

**Cause.** A payout that the history showed as finished was not treated as cut short.

**Fix.** `--ignore-unfinished` says that the user takes a payout for unfinished. So the latest one that shares an address counts as cut short, and rows with no memo to the addresses that it paid are refused.

**Test.** `a_takeover_of_a_payout_that_has_finished_meanwhile_is_refused` in `crates/wallet-cli/src/payout/tests.rs`.

**Cost.** Such rows need `--again`, or no flag. If the amount and the memo were both corrected, and the wallet had seen the old payout finish, the row is still a new payment.
