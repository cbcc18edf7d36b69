# comma-in-a-name-pays-another-column

**Found by** an independent tester (a model) of payouts.

**How it showed.** `ADDRESS,Acme, Inc,99.5,12.5,` was paid its uptime of 99.5, with the memo `12.5`.

**Cause.** Surplus cells were refused only if they were not empty.

**Fix.** Where a text column stands between the address and the amount, or just before the memo, all rows must have one width, and no more than the header.

**Test.** `a_stray_separator_moves_no_other_cell_into_the_amount_or_the_memo` in `crates/sheets/src/sheet.rs`.

**Cost.** In such a file, some rows cannot leave out their empty last cells.

**What is left.** A row that also leaves out its last cell has the usual width, and is refused [by what its cells hold](one-stray-comma-pays-another-column.md).
No sign remains if all rows are like `ADDRESS,Acme,Inc,99.5,12`, which is also a good row with a second name and a deposit tag.

**Second fix.** Such a row is refused unless something shows that words belong in that column: a heading such as `surname` or `city`, or a row with words there that cannot have moved.
`nor_is_one_read_that_looks_just_like_a_good_file` failed before. The cost is a good file with two texts before each amount and a number after each, under a heading that is not known. It must quote one amount or move the column.
This fix had two bugs: [one paid wrongly](an-empty-memo-lets-shifted-rows-pay.md), and [one refused too much](plain-exports-are-now-refused.md).

**Still open.** `ADDRESS,Node 1,2,99.5,12` has a number where a number belongs. It is cell for cell a good row with a name, an uptime and a deposit tag, and `a_stray_separator_in_a_row_that_lacks_its_last_cell_is_refused` demands that those be read.
To refuse it is to refuse every export with a name before the amount and a number after it. `a_name_that_ends_in_a_separator_and_a_number_moves_no_cell_unseen` is expected to fail.
Two more files are cell for cell good ones, and each has an expected failure beside that test. `ADDRESS,1,Acme,99.5,12` looks like an id and a payee.
And a good row with `none` for its uptime shows that words belong in that column, so that `ADDRESS,King,Ada,99.5,12` is paid 99.5 if no other sign remains.
