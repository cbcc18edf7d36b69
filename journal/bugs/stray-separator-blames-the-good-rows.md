# stray-separator-blames-the-good-rows

**Found by** an independent tester (a model) of the fixes to payouts.

**How it showed.** In a file typed without its empty memos, one row had `Acme, Inc`. The refusal named all other rows, and once they were padded Acme got its uptime.
A separator in a memo just after the amount cut that memo.

**Cause.** The widest row was taken for right, and such a memo for safe.

**Fix.** `widths.rs` refuses each width but the commonest, and names a row of another width to compare with. A row that is wider than the header and than
another row is refused if text follows its memo.

**Test.** `a_refusal_names_the_row_with_the_stray_separator` in `crates/sheets/src/sheet.rs`.

**Cost.** Two passes over the rows.

**What is left.** A memo just after the amount is still cut if its rest lands in a named column, and its row is no wider than the header, or than any other row.
