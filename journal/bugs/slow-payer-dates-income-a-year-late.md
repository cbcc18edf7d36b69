# A payer's slow clock dates a payment by its collection

**Found by** an independent tester (a model).

**How it showed.** A holder syncs, and a payer whose clock is 5 minutes slow then pays. The holder returns a year later, and the history dates the payment a year late.
Reading found a sibling. After one sync under a clock that was years fast, all payments until the next sync had the day of their collection.

**Cause.** [A payer's date](history-dates-by-collection.md) counted only between the last search and now. Any other gave way to now, which for a slow clock is the furthest date that is possible.
A last search in the future left no such time at all.

**Fix.** The date is clamped to that time, so a slow clock gives the last search and a fast one gives now. A last search that lies in the future bounds nothing.

**Tests.** `a_wrong_clock_gives_a_payment_the_nearest_date_that_is_possible` and `syncs_under_a_fast_clock_do_not_date_later_payments_by_their_collection` in `crates/wallet/tests/wallet/dates.rs`.

**Cost.** After a sync under a fast clock, only a [close](../closed-days.md) bounds a payer's date, until the next sync.

**What cannot be known.** A wrong date that lies within the time away passes.
