# request-under-a-future-date-passes-the-limit

**Fixed,** unless a reboot comes with two wrong dates. [One clock](../the-clock-of-daily-limits.md) has since replaced the fix and the tests below.

**Found by** reading, during the fix of [wrong-date-erases-daily-tally](wrong-date-erases-daily-tally.md). An independent tester (a model) of the API then showed it with a date that was behind, and was put right.

**How it showed.** While a server's date was ahead, a limited token could pay again too early, and after a jump of a day its whole limit.

**Cause.** The date hid charges that seemed a day old.

**Fix.** A run keeps the earliest and the latest date that it has seen, each carried on by running time, which now includes sleep. It judges rows by the earliest, and dates its own by the latest.

**Tests.** `no_jump_of_the_date_renews_a_running_servers_limit` in `crates/thistle/tests/commands/served.rs`, and the seeded `no_jumps_of_the_date_free_anything_in_their_run_or_after_it` in `crates/serve/src/allowance/tests.rs`.

**Cost.** After a jump, a payment may count until the server has run for a day.

**Between runs.** Up to 0.6.0 that time went by the date.
Across a reboot nothing on the machine can do better: a minute's rest with the date a day ahead leaves the same disk and clocks as a day's rest, after which the token must pay.

| Option | Result |
|---|---|
| The kernel's uptime alone | Built, and it closed the hole. But a till that is on for 8 hours a day got a third of its limit, with no fault at all. |
| The uptime within one boot, and the date across boots | Possible, and not taken. It leaves the reboot, which is when dates go wrong. It also fails the script of [wrong-date-locks-limited-token](wrong-date-locks-limited-token.md), where a restart two dates later must pay. |
| The nodes' dates | Chosen, with level 2, and [beside the server's own](wrong-clocks-of-nodes-renew-a-limit.md). |

The server takes the median of 5 members of a random group, which lies between two honest clocks, and asks again every 5 minutes. Until the first answer every row counts that running time has not ended.
A row from that time gets a date in the far future. The rule for such dates then counts it from the first real one, so the stored form is as it was. A request that would be refused waits for the first asking.

| At level 1 | Verdict |
|---|---|
| Count no time between runs | Safe, but it is the uptime's fault again, for the weeks that an upgrade may take. |
| The machine's date, once 5 of a group have refused to tell theirs | Chosen. It is what 0.6.0 does. Neither two liars nor an outage can bring it about at level 2. |

`a_server_that_starts_under_a_future_date_counts_what_it_paid_a_minute_ago` in `served.rs` restarts a real server, and `two_liars_do_not_move_the_date` is in `crates/node/tests/node/levels.rs`.
The last step of the script of wrong-date-locks-limited-token moves only the server's date and expects a fresh limit. That is now refused, as it must be. With the nodes' dates moved too, it pays.

**What is left.** A reboot passes for a day's rest if the machine's date and the nodes' are both ahead after it, or were both behind before it. One machine that runs the server and most nodes has only one date.
The disk and all clocks are then as after a real night, for which `with_right_dates_the_count_is_exact_and_with_one_wrong_it_is_never_too_low` demands a fresh limit. So no rule passes both tests.
To count every such charge is the first option above, which cuts the limit of each till that is off at night. `nor_do_two_wrong_dates` in `crates/serve/src/allowance/tests.rs` is expected to fail.

**Review.** An independent tester (a model) read this argument. It holds if both dates are ahead. If both are behind after an earlier boot with the right date, the disk has seen dates go backwards, so a rule could go by uptime then. That is left to try.
