# own-listing-is-refused

**Found by** an independent tester (a model).

**How it showed.** Results with whole amounts and memos that are numbers were refused as a payout file: `the amount may be 250 or "250,88"`. A second tester found it as results-with-numbers-for-memos-are-refused.

**Cause.** The reader guessed at stray separators in every row.

**Fix.** A row of results whose status stands in its column has not moved, so nothing is guessed for it.

**Test.** `results_are_read_whatever_numbers_their_memos_are` in `crates/sheets/src/sheet.rs`.

**Cost.** None.
