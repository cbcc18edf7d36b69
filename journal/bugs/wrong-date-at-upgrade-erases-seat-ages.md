# Too early a date at the upgrade erases the ages of seats

**Found by** an independent tester (a model) of the fixes to stalls and services.

**How it shows.** A node's first start after 0.5.0 has the date a year behind. From then on `members --min-age` knows only the time since, and says so.

**Cause.** [The clock of running time](wrong-date-ages-a-new-seat.md) starts from the date once, and rows that lie after it are moved back to it.

**Fix.** That start cannot tell whether the date or the last row is wrong, so it keeps both readings. The dated rows go to `seats-dated` before any is moved, and they count by the date of the question, as under 0.5.0. Seats that are seen later count by running time alone.

**Rejected.** Starting from the last row instead makes every earlier seat too old if that row was dated ahead, and those would be paid.

**Test.** `dated_rows_keep_their_ages_if_the_clock_starts_from_too_early_a_date`. Its first form asked while the date was still wrong, which only the rejected rule could answer. It now asks once the date is right, and wants the exact ages.

**Cost.** One more file, on a node that met this.
