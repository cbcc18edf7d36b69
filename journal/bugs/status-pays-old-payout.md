# status-pays-old-payout

**Found by** an independent tester (a model) of payouts.

**How it showed.** After a killed payout of 0.2.0, `--status` and a refused run paid its rows.

**Cause.** That of [takeover-of-old-payout-pays-both](takeover-of-old-payout-pays-both.md).

**Fix.** The same.

**Test.** `a_payout_that_0_2_0_left_half_done_is_not_finished_by_a_look_a_refusal_or_a_takeover` in `crates/thistle/tests/commands/upgrade.rs`.

**Cost.** None.
