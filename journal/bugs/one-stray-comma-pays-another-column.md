# one-stray-comma-pays-another-column

**Found by** an independent tester (a model).

**How it showed.** Under `address,name,uptime,amount,memo`, the row `ADDRESS,Acme, Inc,99.5,12.5` was paid 99.5 among 30 good rows.

**Cause.** Only widths were compared, and a row with a stray separator that leaves out its last cell has the usual width.

**Fix.** `crates/sheets/src/shifts.rs` looks at what the cells hold. It refuses an unquoted row with another column before its amount and a number after it, on any of four signs: a cell that begins with a space, text in a column of numbers, a number in a column of text, or a memo with decimals after two texts. The first sign also guards the memo.

**Test.** `a_stray_separator_in_a_row_that_lacks_its_last_cell_is_refused` in `crates/sheets/src/sheet.rs`.

**Cost.** Some good rows are refused, such as one whose memo is a number among memos of words. Quoting its amount, or putting that column beside the address, settles it.
