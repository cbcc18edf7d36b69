# takeover-of-old-payout-pays-both

**Found by** an independent tester (a model) of payouts.

**How it showed.** A payout of 0.2.0 was killed. After the upgrade its takeover paid both the wrong rows and the corrected ones.

**Cause.** 0.2.0 stored transfers but no orders, so the run saw nothing under way, and synced before it checked and closed.

**Fix.** The ids of unfinished transfers count as under way. A batch that turns out to have paid is compared with the new file, and the run is refused until the history has its rows.

**Test.** `a_payout_that_0_2_0_left_half_done_is_not_finished_by_a_look_a_refusal_or_a_takeover` in `crates/thistle/tests/commands/upgrade.rs`.

**Cost.** None.
