# A payout paid from broken CSV

**Found by** an independent tester (a model).

**How it showed.** The amount `"1"5` paid 15, a file cut off inside `"12` paid 12, and a row commented out with `#` was paid.

**Cause.** The `csv` crate has no strict mode, and makes something of any text.

**Fix.** `form.rs` checks the source of each row from the header on. Open quotes, text after a closing one, zero bytes, comment marks and a last row that looks cut off are refused by row.
Skipping a `#` row lost to refusing it, since `#1042` can be an order's number and would then go unpaid in silence. Demanding a final line break lost too: many programs write none.

**Tests.** `a_row_that_is_not_whole_csv_is_refused`, `a_file_cut_anywhere_after_its_first_row_pays_no_other_amount` and `rows_that_only_resemble_broken_ones_are_read`, in `sheet.rs`.

**Cost.** A name such as `"Bo" Smith` must be quoted properly. A cut between rows, or within an unquoted first row or last column, cannot be seen.
