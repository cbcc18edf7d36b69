# A writer took a silent flag as unraised, and closed a hidden page

Fixed. It was left by [the fix of the closed page](writer-closes-a-hidden-page.md), whose open case stays open.

**Found by** an independent tester (a model) of that fix, on real processes.

**How it showed.** A standby beside hidden pages had read the raised flag, and rightly answered 503 for an invoice on them. Its link was then down for 26 to 29 s while it was asked for another.
Afterwards the first invoice got 404, and its reference was given out with other terms. That hit 6 of 15 shops whose seeds were picked for the layout, which about 1 in 100 has.

**Cause.** `pages_ahead` in `gaps.rs` read the flags anew for each offer, and took one that timed out as unraised. If the link returned during the offer, the page closed the hidden places.
The same happened if the flag's cell had stalled since the store read it.

**Fix.** The offer fails, and is repeated, while a flag is silent and its cell is not listed. The store also keeps the highest flag that it has read. Only the owner can raise a flag, and none falls.

**Tests.** In `hidden_pages.rs`: `a_writer_closes_no_place_while_the_flags_are_silent` and `a_writer_heeds_a_flag_that_has_stalled_since_its_store_read_it`.
One run of the tester's script had no such shop among 12 with a cut.

**Cost.** A page that has a stalled or unread place ahead waits until each flag answers or is listed. The wallet's store has one more value, which is 0 in a store that lacks it.
