# Good spreadsheets were refused (open in part)

**Found by** an independent tester (a model) of the fixes.

**How it showed.** The new [guard against moved cells](one-stray-comma-pays-another-column.md) refused seven good files that 0.7.0 read. Each had a name between the address and the amount.

**Cause.** It took padding for the space after a comma, and a date for an amount.

**Fix.** Neither counts now. A lone number after the amount, in a column of words, still does: `Studio,54,12` is a good row or a moved one, and the guard refuses what it cannot tell. Moving the amount beside the address always passes.

**Test.** `padded_amounts_and_dates_are_no_sign_of_that`. `a_stray_separator_in_a_row_that_lacks_its_last_cell_is_refused` pins the rest.

**Cost.** None.
