# takeover-corrects-a-paid-equal-row

**Found by** an independent tester (a model) of payouts.

**How it showed.** A takeover of 600 unpaid rows paid 601, one of them a paid row with another address.

**Cause.** Rows were crossed off by some pairs of cells and not others, and only against the latest payout that had such rows.

**Fix.** A takeover that changes any row has exactly as many as it closes. See [counting rows](../counting-rows.md).

**Test.** `a_takeover_has_no_more_rows_than_it_closes` in `crates/wallet/src/payout/edit_tests.rs`.

**Cost.** A takeover that adds rows, or both drops and corrects, needs `--again`.
