# wrong-date-erases-daily-tally

**Found by** an independent tester (a model) of shops.

**How it showed.** One idle start with the date two days ahead gave a token its whole limit anew.

**Cause.** Rows were deleted by the date, as were the charges of lost orders.

**Fix.** The date only hides a row. 24 hours of running time, summed over runs, delete it.

**Test.** The seeded `the_date_of_an_idle_run_changes_no_later_allowance` in `crates/serve/src/allowance/tests.rs`. It was written with the fix, since the tally had no second clock before.

**Cost.** A write a minute while a token has rows, and a sum over them for each request.

**What remains.** A request that is made while the date is over a day ahead is judged by that date. A server cannot tell it from one after a day of rest.

[One clock](../the-clock-of-daily-limits.md) has since replaced this fix and its tests.

**It came back** in one case. An idle boot in which both the machine's date and the nodes' were a day ahead erased the tally, also for later boots with right dates. That clock added the gap of a reboot to itself, for good.

**Second fix.** Only uptime deletes a row. The dates of the present boot may hide one, measured from the dates of the boot that made it. So a boot in between changes nothing, whether its dates were ahead or behind.

**Tests.** `an_idle_boot_under_two_wrong_dates_changes_no_later_allowance` failed before. `no_series_of_idle_boots_under_wrong_dates_frees_a_payment_or_a_lost_charge` is the seeded form.

**Cost.** Rows stay on disk for a day of uptime. Until the nodes have told their date, all of those count.
