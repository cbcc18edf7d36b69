# payout-counts-stalled-income

**Found by** an independent tester (a model) of wallets and payouts.

**How it showed.** A file of 1,000 rows needed 1% more than was spendable, beside income that a stalled cell held up. The dry run passed, and the run paid 500 rows.

**Cause.** A payout counted all of `pending` as change.

**Fix.** `Wallet::funds` leaves income out. Change can be held up in the same way, so a run that needs it waits for it before it books, and is refused if none comes for 10 s.

**Tests.** `a_payout_does_not_count_on_income_that_a_stalled_cell_holds_up` in `crates/thistle/tests/commands/stalled_payouts.rs`, and `change_is_awaited_only_for_as_long_as_it_may_be_coming` in `crates/wallet/tests/wallet/paying.rs`.

**Cost.** A watch-only copy's dry run no longer counts payments that have yet to be settled. A dry run asks nobody, so it still counts change.

## Coins in a merge

**How it showed.** It was a lead from reading, and a test then showed it: coins in a merge that cannot end count as spendable, so a payout could book on them and stop halfway.

**Fix.** A run waits for a merge that it needs, as it does for change, and is refused if that does not end.

**Test.** `coins_in_a_merge_that_is_stuck_are_not_at_hand` in `crates/wallet/tests/wallet/paying.rs`.
