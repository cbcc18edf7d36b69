# harmless-row-widths-are-refused

**Found by** an independent tester (a model) of the fixes to payouts.

**How it showed.** With a name before the amount, files that 0.5.0 paid were refused: rows that all end in a separator, and rows that leave out an empty last note.

**Cause.** [An earlier fix](comma-in-a-name-pays-another-column.md) judged by width alone.

**Fix.** Widths matter only if some row has a second reading: another number within reach of the amount, a memo after a text column, or more cells than both the header and another row.

**Test.** `widths_that_leave_one_reading_are_read` in `crates/sheets/src/sheet.rs`.

**Cost.** None beyond reading a few cells of each row.
