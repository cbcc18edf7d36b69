# again-pays-twice-under-one-id

**Found by** an independent tester (a model) of the fixes to payouts.

**How it showed.** A payout with `--id run-17 --again` paid 500 of its 501 rows, and a stalled cell hid its booking. A restored wallet ran the same command on the file with a late row, and paid the 500 again.

**Cause.** The [guard for batches with no name](same-id-pays-twice-beside-hidden-booking.md) took `--again` to mean that the `--id` was new. It also spared whatever was older than last month's payout, though a month can be begun early.

**Fix.** Both exceptions are deleted. While a place is unread, no new row may share an address or an amount with a nameless file that may be paid in part.

**Tests.** `again_pays_no_row_of_a_hidden_payout_that_was_cut_short` and `a_hidden_month_that_was_begun_before_the_last_one_pays_no_row_twice` in `crates/wallet-cli/src/payout/tests.rs`.
`a_paid_row_of_a_hidden_payout_that_was_cut_short_is_not_changed_under_its_id` had required that `--again` pays such a row under a new `--id`, which cannot be told from the old one. It now pays an unlike row.

**Cost.** No `--id` pays such rows until that file is finished or the cell reopens; `send` does. That also holds beside a file that 0.2.0 left paid in part, and beside a nameless one whose rows are a multiple of 500.
