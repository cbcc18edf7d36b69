# wrong-date-locks-limited-token

**Found by** an independent tester (a model) of shops.

**How it showed.** A payment under a date a year ahead counted for that year.

**Cause.** Rows in the future always counted.

**Fix.** A row that is over a day ahead notes the date at which that was first seen, and counts for a day from then. It keeps its own date too. [Running time](wrong-date-erases-daily-tally.md) ends it in any case.

**Test.** `a_payment_under_a_future_date_counts_for_a_day_from_when_that_is_corrected` in `crates/serve/src/allowance/tests.rs`.

**Cost.** Up to 17 bytes a row.

**Considered.** Moving such a row to the present erases the tally after one start in 1970. Hiding it lets the token pay again as soon as the date is corrected.

[One clock](../the-clock-of-daily-limits.md) has since replaced this fix and its tests.
