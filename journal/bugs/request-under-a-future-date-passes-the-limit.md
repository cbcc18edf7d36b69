# request-under-a-future-date-passes-the-limit

**Fixed for a running server. Open for one that starts with a wrong date.**

**Found by** reading, during the fix of [wrong-date-erases-daily-tally](wrong-date-erases-daily-tally.md). An independent tester (a model) of the API then showed it with a date that was behind, and was put right.

**How it showed.** While a server's date was ahead, a limited token could pay again too early, and after a jump of a day its whole limit.

**Cause.** The date hid charges that seemed a day old.

**Fix.** A run keeps the earliest and the latest date that it has seen, each carried on by running time, which now includes sleep. It judges rows by the earliest, and dates its own by the latest.

**Tests.** `no_jump_of_the_date_renews_a_running_servers_limit` in `crates/thistle/tests/commands/served.rs`, and the seeded `no_jumps_of_the_date_free_anything_in_their_run_or_after_it` in `crates/serve/src/allowance/tests.rs`.

**Cost.** After a jump, a payment may count until the server has run for a day.

**What is left.** The time between two runs goes by the date. `a_request_under_a_future_date_counts_what_was_paid_a_minute_ago` is expected to fail.
Across a reboot nothing on the machine can do better: a minute's rest with the date a day ahead leaves the same disk and clocks as a day's rest, after which the token must pay.

| Option | Result |
|---|---|
| The kernel's uptime alone | Built, and it closed the hole. But a till that is on for 8 hours a day got a third of its limit, with no fault at all. |
| The uptime within one boot, and the date across boots | Possible, and not taken. It leaves the reboot, which is when dates go wrong. It also fails the script of [wrong-date-locks-limited-token](wrong-date-locks-limited-token.md), where a restart two dates later must pay. |
| The nodes' dates | No message carries one, so it takes a new level. |
