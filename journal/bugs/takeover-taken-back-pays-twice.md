# takeover-taken-back-pays-twice

**Found by** an independent tester (a model) of payouts.

**How it showed.** A payout was taken over, then finished after all, and then its takeover paid the same row with no flag.

**Cause.** A booked batch was not weighed again against older bookings, though those could still pay.

**Fix.** No check is skipped because it once passed, and a payout that is taken over pays no more: see [takeover-of-paused-run-pays-twice](takeover-of-paused-run-pays-twice.md).

**Test.** `a_takeover_is_not_taken_back` in `crates/wallet-cli/src/payout/tests.rs`.

**Cost.** A killed run that had `--again` needs it again. A payout that 0.3.0 took over looks unfinished until `--ignore-unfinished` is passed once more.
