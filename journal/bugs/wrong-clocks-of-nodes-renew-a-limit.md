# Wrong clocks of nodes renew a daily limit

**Fixed,** before any release had it.

**Found by** an independent tester (a model) of level 2, on 7 real nodes.

**How it showed.** A token paid its whole limit. Three nodes were restarted with their dates two days ahead, and two were down. The server, whose date was right, restarted, and the token paid its limit again 10 s after the first time. Release 0.6.0 refuses that.

**Cause.** The fix of [request-under-a-future-date-passes-the-limit](request-under-a-future-date-passes-the-limit.md) put the nodes' date in the place of the server's. A median of 5 withstands two liars, but not a third clock that is merely wrong.
The threat model lets any clock be wrong, and nothing else ever asked an operator to set one.

**Fix.** The tally already judges rows by the earliest date of a run, and dates its own by the latest. It now sees the server's date beside the nodes', so both must be wrong to free anything.
A row that is dated far ahead counts from the nodes' date, not from the earliest: otherwise a server that was ahead and then behind would have ended it.

| Option | Verdict |
|---|---|
| The earlier of the two dates, for everything | What is paid under a date that is behind would be free once that is corrected. |
| Store the gap between the two dates, and take the lesser time that either has passed | A clock that is steadily wrong would cost nothing. It needs a new record, and was not built. |
| Judge by the earlier, and date by the later | Chosen. |

**Tests.** `a_limit_is_renewed_between_runs_only_if_a_day_has_passed_for_both_the_server_and_the_nodes` in `crates/thistle/tests/commands/served.rs` failed before.
`a_machine_whose_date_is_ahead_and_then_behind_frees_nothing` is in `crates/serve/src/allowance/tests.rs`.

**Cost.** If the two dates differ, a payment counts for that much longer across a restart, but never once servers have run for a day. So a till that is off at night needs a right clock to get its whole limit.

[One clock](../the-clock-of-daily-limits.md) has since replaced this fix and its tests.
