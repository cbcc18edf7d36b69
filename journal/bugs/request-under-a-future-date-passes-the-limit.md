# request-under-a-future-date-passes-the-limit

**Open.**

**Found by** reading, during the fix of [wrong-date-erases-daily-tally](wrong-date-erases-daily-tally.md).

**How it shows.** While a server's date is over a day ahead, a limited token can pay its whole limit again.

**Cause.** The date hides charges that seem a day old. A server cannot tell such a start from one after a day of rest.

**Test.** `a_request_under_a_future_date_counts_what_was_paid_a_minute_ago` in `crates/serve/src/allowance/tests.rs`, expected to fail.

**Considered.** By running time alone, a server that runs an hour a day would keep a charge for 24 days. A fix needs a second source of the date.
