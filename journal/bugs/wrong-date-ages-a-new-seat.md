# One start with a wrong date let a new seat pass `--min-age`

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** A node ran once with its clock a year behind.

**Cause.** `seats-seen` held dates, and they were believed.

**Open.** `a_row_with_too_early_a_date_ages_no_seat` shows it, and is expected to fail.
