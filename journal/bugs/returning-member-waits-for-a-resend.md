# A payment waited for a returning member's resend (open)

**Found by** an independent reviewer (a model) of loosened tests. It came with [the deletion of tips](child-saved-after-parent-read-burnt.md).

**How it showed.** Two members fell silent just as two others returned. The next payment took up to 13 round trips of 80 ms, where 0.3.0 took 3.

**Cause.** A member whose questions are lost marks nothing. Once it was back, its checks waited for their timers, their pauses and their turns among the repeats, although a child needed its marks.

**Attempts that failed.** A check of a key was made to urge that key's own check: it asked again at once, or left the queue of repeats. The slowest payment then took 4 round trips.
But a fleet whose links had been choked filled them again, and never recovered: `a_fleet_whose_links_were_choked_works_off_its_backlog` failed. That is worse, so it was undone.
Resending only running reads left 17.5 round trips, since a long silence leaves most checks in the queue. Urging nothing while the link looks full left 13.5, since a short outage looks the same.
A budget does not separate the two: 4 round trips take about 14 urged checks a second, and at 20 the choked fleet's links stayed full of checks, also with the messages about stalls bounded.
Nor does urging nothing for 20 s after a read that too few answered. That gave 4 round trips, but the choked fleet did not recover. It was tried only before that bound.

**Test.** `two_that_fall_silent_as_two_others_return…`, in `crates/wallet/tests/wallet/round_trips.rs`, plays it in 8 worlds, and allows seven payments in eight one resend. The others wait for several: at worst 57.5 round trips in 0.4.0, and 82.5 since. `nor_do_two_that_fall_silent…` allows none, and is expected to fail.
So is `…make_it_wait_for_one_resend`, the form of 0.4.0, which allows every payment in one world one resend: 2 of its 21 take 26.5 and 33.5 round trips.
