# takeover-with-new-memos-is-refused

**Found by** an independent tester (a model) of payouts.

**How it showed.** April's rows still said `March`. The takeover that corrected them was refused as a repeat of March.

**Cause.** Only a row with the address and memo of a closed one inherited its month.

**Fix.** The whole takeover follows the months that the ended payouts followed. Rows that the log has booked are not judged again. See [counting rows](../counting-rows.md).

**Test.** `a_takeover_follows_the_months_that_its_payout_followed` in `crates/wallet/src/payout/edit_tests.rs`.

**Cost.** Rows that a takeover dropped inherit nothing later, and need `--again` if they equal last month's.
