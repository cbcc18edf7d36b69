# An answer that the new group overtook waited for a timer

**Found by** a developer (a model), while restoring `a_newcomer_leaves_every_payment_under_ten_round_trips`. It has been shown only on the virtual network.

**How it showed.** That test plays a newcomer beside a crashed member. It had once taken 10.9 round trips, and the crash was then taken out of it. Put back, it passed, but only because the eviction now came later.
With the return 0.9 s later, one payment took 15.5.

**Cause.** A client that learns of a new group asks its members again at once, but not one whose answer is on the way. If that answer then named the old group, the member was asked again only after a timeout.

**Fix.** It is asked again as soon as that answer comes. That happens for the first two changes of group only, like the other prompt repeats.

**Test.** `a_member_whose_answer_is_overtaken_by_the_new_group_is_asked_again_at_once`, in `crates/client/tests/scripted/routing.rs`: 50 ms, and 150 ms without the fix.
In 43 runs of the restored test, with 5 seeds and the return 2.2 to 3.5 s after the crash, the slowest payment took 9.8 round trips. Its form with two silent members stays as `so_does_a_newcomer_beside_two_silent_members`.

**Cost.** None: the same request leaves earlier.
