# A server that had slept dated every payment wrongly

**Found by** an independent tester (a model).

**How it showed.** The wall clock gained three days while `serve` ran. Later payments were dated three days back, in events, the history and a restore, and were older than their invoices.

**Cause.** The wallet read the wall clock once, and added the host's monotonic time, which counts neither a sleep nor a step.

**Fix.** `Config::clock` is a function that the wallet asks for each date. Simulations keep the old sum, which repeats. The server's wait for a payee also counts from no later than now, so a clock that is set back does not lengthen it.

**Test.** `dates::a_wallet_that_stays_open_dates_each_payment_by_the_clock_of_that_moment` in `crates/wallet`.

**Cost.** Dates within one run can go backwards, as they always could across runs. `sequence` gives the order.
