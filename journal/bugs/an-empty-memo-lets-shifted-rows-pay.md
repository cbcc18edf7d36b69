# an-empty-memo-lets-shifted-rows-pay

**Found by** an independent tester (a model), in [the second fix for commas in names](comma-in-a-name-pays-another-column.md).

**How it showed.** Under `address,name,uptime,amount,memo`, the row `ADDRESS,King,Ada,99.5,12` was paid 99.5 if another row ended in an empty memo.

**Cause.** One empty last cell was taken to show that no row of the file had moved. The moved rows then vouched for their own words.

**Fix.** Only a row that cannot itself have moved shows that words belong in a column.

**Test.** `an_empty_last_cell_does_not_show_that_other_rows_are_in_place` in `crates/sheets/src/sheet.rs`, which failed before.

**Cost.** An empty last column no longer excuses a file with two texts before each amount and a number after each.
