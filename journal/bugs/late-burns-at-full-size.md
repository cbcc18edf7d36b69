# Seven burns were late at the full size (open)

**Found by** [the full-size run](../full-size.md#the-full-size-of-050). The first rehearsal had one too.

**How it shows.** For 7 of 1,480 double spends, the lab's probe did not get the burn from every honest running member within 60 s. All came 211 to 275 s into the run. In each, the second write was answered as burnt within a second, and a later quorum read said so too. No key had two saved spends.

**Cause.** Not traced. The machines were nearly full, and running nodes were being evicted.

**What is known.** Real nodes that were paused one at a time for 5 s were each evicted, as designed. When four of 7 ran in turn for 0.15 s in every 2.2, the probe called all 3 burns late, although writes said burnt within 5 s. It wanted every member's answer within the same second, so it took a slow member for one that lacks the burn.

**The probe is mended.** It now remembers each member's last answer since the network healed, and a denial undoes a proof. In the same scene, run once each, the old probe gave up on all 3 burns after 61 s, and the new one had every member's proof after 5.6 s. That this caused the failures at the full size is likely, but only another such run can show it.

**Test.** None fails. `uneven_pauses_under_two_seconds_evict_nobody_and_delay_no_burn`, in `crates/node/tests/node/overload.rs`, pauses 1 to 7 members of a group for 1.5 to 2 s at a time, with 10 to 150 ms between. In virtual time, with 16 nodes, nobody is evicted and every member has the burn within 60 s. It models no other load, no lost datagrams and no blocked disk.

**Why none is expected to fail.** The check that showed it is the history's rule `burn`, and it is unchanged. The one scene in which we could make that fail was the probe's fault, and now passes. What is left of the trigger is 159 full machines, which no test has.
