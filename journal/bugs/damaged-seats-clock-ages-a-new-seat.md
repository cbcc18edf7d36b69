# Without its clock, a node added all its rests to each seat's age

**Found by** an independent tester (a model) of the core and the operator's tools.

**How it showed.** A node had once been down for 50 s. After a bit of `seats-clock` flipped, or under 0.5.0 again, a seat of 4 s passed `--min-age 45s`.

**Cause.** A regression of [the clock of running time](wrong-date-ages-a-new-seat.md). Its rows fell behind the date, but were then read as dates.

**Fix.** Each start moves the rows and the clock forward together, up to the date. No age changes, and a row is never before its true date.

**Test.** `a_seat_is_no_older_without_the_clock_than_the_date_makes_it`.

**Cost.** Each start rewrites `seats-seen`, which has 16 bytes a seat.
