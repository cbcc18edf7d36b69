# listing-with-a-requests-odd-memo-is-refused

**Found by** an independent tester (a model) of payouts as objects, before they were released.

**How it showed.** `payout --id X --status --results list.csv` wrote a file that `--amend` refused, if a request's memo began with `-`, `=`, `+` or `@`, or had a space at either end.

**Cause.** The results repeat the memo in its own cell, with an apostrophe before a formula's sign. Cells are trimmed as they are read. So the cell and the request disagreed.

**Fix.** A cell that is just what the results write for the request's memo stands for that memo.

A bare row has no second copy of its memo, so one with such an apostrophe is still refused, with advice. A memo with outer spaces, which only a program can give a bare row, is read without them. The amendment then lists that row as changed, or is refused if it is paid. The API's listing has neither fault.

**Test.** `results_are_read_again_whatever_memo_a_request_has` in `crates/sheets/src/sheet.rs`.

**Cost.** None that we know.
