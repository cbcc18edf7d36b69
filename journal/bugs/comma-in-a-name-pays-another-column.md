# comma-in-a-name-pays-another-column

**Found by** an independent tester (a model) of payouts.

**How it showed.** `ADDRESS,Acme, Inc,99.5,12.5,` was paid its uptime of 99.5, with the memo `12.5`.

**Cause.** Surplus cells were refused only if they were not empty.

**Fix.** Where a text column stands between the address and the amount, or just before the memo, all rows must have one width, and no more than the header.

**Test.** `a_stray_separator_moves_no_other_cell_into_the_amount_or_the_memo` in `crates/sheets/src/sheet.rs`.

**Cost.** In such a file, some rows cannot leave out their empty last cells.

**What is left.** If every row has a stray separator and leaves out its last cell, the file is whole CSV with one reading.
