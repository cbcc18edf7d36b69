# One start with a wrong date let a new seat pass `--min-age`

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** A node ran once with its clock a year behind.

**Cause.** `seats-seen` held dates, and they were believed.

**Fix.** Ages are counted on a clock of running time, kept in `seats-clock`. It starts from the date once, so the rows of 0.5.0 keep their ages, and none counts as earlier than the row above it. That ordering alone would not mend a wrong date at the first start. A first row that 0.5.0 misdated cannot be told from a true one.

**Test.** `a_row_with_too_early_a_date_ages_no_seat`.

**Cost.** Time for which the asked node was stopped no longer counts. One unsynced write of 16 bytes every 2 s.
