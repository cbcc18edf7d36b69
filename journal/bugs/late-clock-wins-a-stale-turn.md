# A copy whose clock was behind won a turn that was already over

**Found by** `a_copy_whose_clock_is_behind_does_not_wait_out_a_long_reign`, once [wider stamps](restart-beside-a-stall-shuts-a-working-cell.md) had shifted its random numbers. It had passed by winning a race.

**How it showed.** The copy waited 3 s, won, and lost the turn before it had written. Its entry took 4.2 s.

**Cause.** Such a copy counts terms on from the leader's bid, which was 30 s old. So to the leader its bid looked like that of a copy that had died 27 s before.

**Fix.** It also counts on from the term that the leader's head names.

**Test.** `nor_does_it_make_a_bid_that_the_leader_takes_for_long_over`, in `crates/log/tests/log/turns.rs`.

**Cost.** None. A leader that has been busy all along names an old term too, but there the lost try comes after 1 s and not 3.
