# dry-run-results-change-the-memo

**Found by** an independent tester (a model) of payouts.

**How it showed.** A file made from `--results` paid the memo `'-x7Kq2_9` for `-x7Kq2_9`.

**Cause.** The results put an apostrophe before a sign that could begin a formula, and the reader took it for text.

**Fix.** Such a memo is refused in a file that has the column `row`, `status` or `key`. Taking the apostrophe off would change a memo that had one.

**Test.** `a_memo_that_the_results_have_escaped_is_not_paid` in `crates/sheets/src/sheet.rs`.

**Cost.** Those rows must come from the first file.
