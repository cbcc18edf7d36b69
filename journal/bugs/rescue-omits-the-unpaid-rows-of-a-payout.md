# A rescue omitted the unpaid rows of a payout

**Found by** an independent tester (a model).

**How it showed.** A server died with 500 of 1,100 rows paid. The rescue moved the rest of the money away, and named nothing.

**Cause.** The report read only placed orders and withdrawn intents, and a run stores no batches.

**Fix.** `dropped_payouts` or `unknown_payouts` has each payout with unpaid rows, and counts the rows of a withdrawn batch under that name too. They are not among the orders, where an owner might pay the whole payout again.
`payout --dry-run` lists the rows in the rescued folder.

**Tests.** `a_payout_with_unpaid_rows_is_named` and the next, in `crates/wallet/tests/wallet/rescues/reports.rs`.
