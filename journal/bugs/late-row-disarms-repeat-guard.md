# late-row-disarms-repeat-guard

**Found by** an independent tester (a model) of payouts.

**How it showed.** After a late row was added to February, March's file was paid again under `2027-3`.

**Cause.** All that was booked before last month's *last* booking was excused. A place in the register was taken for a date.

**Fix.** Payouts are excused whole, by their first booking, and never if their name has this month or a later one. A payout of 0.2.0 that is copied into the register keeps its place in the history.

**Test.** `a_late_row_or_a_fix_of_last_month_does_not_excuse_this_one` and `a_late_row_does_not_make_a_payout_of_0_2_0_younger` in `crates/wallet-cli/src/payout/tests.rs`.

**Cost.** A payout whose name has a future month holds up like rows until that month has passed, unless `--again`.
