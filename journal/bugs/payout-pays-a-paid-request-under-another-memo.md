# payout-pays-a-paid-request-under-another-memo

**Found by** an independent tester (a model) who checked a record of requests.

**How it showed.** A request had an amount and no memo, and `send --id` paid it. A row with that request and the memo `March` paid it again. So did two rows with different memos.

**Cause.** Payouts had a rule of their own, which knew a request by the row's three cells.

**Fix.** They use that of single payments, `requests_met`.

**Test.** `rows_are_one_request_whatever_memos_they_add` in `crates/thistle/tests/commands/payout_answers.rs`.

**Cost.** As for `send`, any earlier payment of that amount to that address counts for a request with no memo.
