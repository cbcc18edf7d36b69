# cancel-misses-unbooked-run

**Found by** an independent tester (a model) of sends.

**How it showed.** `cancel NAME` exited 0 while a run of that payout was paused before it had booked its rows, or between two pages of them. The run then paid.

**Cause.** `cancel` stopped the batches that it found booked, and no run looked at the name itself.

**Fix.** `cancel` stops the name as an id, and then reads the bookings. A run books, and then looks at that id, so one of the two sees the other. If the name may be cancelled, the run refuses each batch that had no refusal when it began.
Payouts of 0.2.0 booked nothing, and have [an account of their own](cancel-denies-old-payout.md).

**Test.** `a_cancel_stops_a_run_that_has_yet_to_book` in `crates/thistle/tests/commands/interrupted_payouts.rs`.

**Cost.** One round trip for each run. No clock says which came first, so the first run to book rows under a cancelled name exits 1, even if it began later. So does one that gets no answer about the name. The next run pays.
