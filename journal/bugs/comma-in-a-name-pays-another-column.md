# comma-in-a-name-pays-another-column

**Found by** an independent tester (a model) of payouts.

**How it showed.** `ADDRESS,Acme, Inc,99.5,12.5,` was paid its uptime of 99.5, with the memo `12.5`.

**Cause.** Surplus cells were refused only if they were not empty.

**Fix.** Where a text column stands between the address and the amount, or just before the memo, all rows must have one width, and no more than the header.

**Test.** `a_stray_separator_moves_no_other_cell_into_the_amount_or_the_memo` in `crates/sheets/src/sheet.rs`.

**Cost.** In such a file, some rows cannot leave out their empty last cells.

**What is left.** A row that also leaves out its last cell has the usual width, and is refused [by what its cells hold](one-stray-comma-pays-another-column.md).
No sign remains if all rows are like `ADDRESS,Acme,Inc,99.5,12`: no space follows the separator, and the true amount is whole. That is also a good row, with a second name and a deposit tag, so no reader can pay both rightly.
`nor_is_one_read_that_looks_just_like_a_good_file` is expected to fail.
