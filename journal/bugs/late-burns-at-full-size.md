# Seven burns were late at the full size (open)

**Found by** [the full-size run](../full-size.md#the-full-size-of-050). The first rehearsal had one too.

**How it shows.** For 7 of 1,480 double spends, the lab's probe did not get the burn from every honest running member within 60 s. All came 211 to 275 s into the run. In each, the second write was answered as burnt within a second, and a later quorum read said so too. No key had two saved spends.

**Cause.** Not traced. The machines were nearly full, and running nodes were being evicted.

**What is known.** Real nodes that were paused one at a time for 5 s were each evicted, as designed. When four of 7 ran in turn for 0.15 s in every 2.2, the probe called all 3 burns late, although writes said burnt within 5 s. It wanted every member's answer within the same second, so it took a slow member for one that lacks the burn.

**The probe is mended.** It now remembers each member's last answer since the network healed, and a denial undoes a proof. In the same scene, run once each, the old probe gave up on all 3 burns after 61 s, and the new one had every member's proof after 5.6 s. That this caused the failures at the full size is likely, but not shown. In [a shorter run](../where-the-time-goes.md) on as many nodes, the slowest burn took 15 s.

**Pauses alone do not show it.** `uneven_pauses_under_two_seconds_evict_nobody_and_delay_no_burn`, in `crates/node/tests/node/overload.rs`, pauses 1 to 7 members of a group for 1.5 to 2 s at a time, with 10 to 150 ms between. In virtual time, with 16 nodes, nobody is evicted and every member has the burn within 60 s. It models no other load, no lost datagrams and no blocked disk.

**A starved member does.** In virtual time, with 24 nodes, one member reads only 25 messages a second, and up to two others at a time are paused for 2 to 9 s. In 2 of 30 seeds no moment of the 60 s had the burn at every running member.
In two such runs of an earlier form of the scene, which were traced, only the starved member lacked it. It was in the group at every look, and did not serve.
With no pauses, or once they had ended, every member had the burn within 3 s in 39 of 39 runs, since a member that could not keep up was evicted. Whether the full size had this cause is not known.

**Two more, on 4,000 real nodes,** came while a lost provider was being evicted. Their keys lay in one zone, which the audit could not read at that time. Writes there were unknown until one moment, 34 s and 13 s after the
two double spends, and were then answered as burnt. The lab did not stop their clocks, since it knew only of the groups that a fault itself had broken, and not of those that evictions broke later. Whether this one was beyond the premise is not known.
For the other 27 s and 48 s some member showed no burn, and the history does not say which. Five running nodes were evicted as silent within a minute, so it may again have been a starved one. The lab now names such members.
A stall alone does not do it: see `a_double_spend_in_a_stalled_cell_burns_at_every_member_once_it_reopens`.

**Why it is open.** The promise counts from the healing, and this scene never heals. A member cannot show what it has had no time to read, so only a quicker eviction would help, and running nodes were being evicted too readily already.

**Test.** `a_starved_member_gets_a_burn_in_time_or_is_replaced`, beside the other, is expected to fail.
