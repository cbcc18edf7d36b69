# Seven burns were late at the full size (open)

**Found by** [the full-size run](../full-size.md#the-full-size-of-050). The first rehearsal had one too.

**How it shows.** For 7 of 1,480 double spends, the lab's probe did not get the burn from every honest running member within 60 s. All came 211 to 275 s into the run. In each, the second write was answered as burnt within a second, and a later quorum read said so too. No key had two saved spends.

**Cause.** Not traced. The machines were nearly full, and running nodes were being evicted.

**What is known.** Real nodes that were paused one at a time for 5 s were each evicted, as designed. When four of 7 ran in turn for 0.15 s in every 2.2, the probe called all 3 burns late, although writes said burnt within 5 s. It wants every member's answer within the same second (`is_held`, in `lab/fleet/src/copies.rs`), so it takes a slow member for one that lacks the burn. The probe may therefore be at fault. That is not proved, and the probe is unchanged.

**Test.** None fails. `uneven_pauses_under_two_seconds_evict_nobody_and_delay_no_burn`, in `crates/node/tests/node/overload.rs`, pauses 1 to 7 members of a group for 1.5 to 2 s at a time, with 10 to 150 ms between. In virtual time, with 16 nodes, nobody is evicted and every member has the burn within 60 s. It models no other load, no lost datagrams and no blocked disk.
