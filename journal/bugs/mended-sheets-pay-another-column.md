# The mend for good spreadsheets let a bad row pay another column

**Found by** an independent tester (a model) of the fixes. Release 0.7.0 pays these rows too.

**How it showed.** `Acme, Inc ,1001,12`, and `Acme,Inc,31.01.2027,1001,12`, each paid 1001 where 12 was meant. Both were refused before [that mend](good-spreadsheets-are-refused.md).

**Cause.** It excused any cell with a space at both ends, and a column of dates no longer showed that text was out of place.

**Fix.** Only a number's padding is excused. A column of dates must hold a date, and one of numbers a number. A first mend took the two for one kind, and the next tester had `Studio,54,31.01.2027,1001,12` pay 1001.

**Test.** Three rows of `a_stray_separator_in_a_row_that_lacks_its_last_cell_is_refused`.

**Cost.** A file that pads its text with spaces, or has a word among its dates, can be refused again. `Acme,Inc,1001,12` under `name,ref,amount,memo` [still pays 1001](comma-in-a-name-pays-another-column.md) if other rows end in an empty memo.
