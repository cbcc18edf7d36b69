# stray-separator-blames-the-good-rows

**Found by** an independent tester (a model) of the fixes to payouts.

**How it showed.** In a file typed without its empty memos, one row had `Acme, Inc`. The refusal named all other rows, and once they were padded Acme got its uptime.
A separator in a memo just after the amount cut that memo.

**Cause.** The widest row was taken for right, and such a memo for safe.

**Fix.** `widths.rs` refuses each width but the commonest, and names a row of another width to compare with. A row that is wider than the header and than
another row is refused if text follows its memo.
`memos.rs` refuses an unquoted memo whose next cell has text, if that begins with a space, or if the rows' widths are not a spreadsheet's.

**Tests.** `a_refusal_names_the_row_with_the_stray_separator` and `a_memo_that_may_go_on_in_a_named_column_is_refused` in `crates/sheets/src/sheet.rs`.

**Cost.** A few passes over the rows. A typed file with uneven rows must quote each memo that a note follows.

**No sign at all.** `Invoices 17,18` in a file whose rows all have the header's width is, byte for byte, a spreadsheet's memo and note. It is read as those.
To refuse it would refuse every exported sheet with a memo like `node 17` before a column of numbers, and its user cannot make a spreadsheet quote that.
`nor_is_one_cut_whose_row_has_the_headers_width` is expected to fail.
