# Behind a narrow link with a short queue, repair takes four to five times what the link needs (open)

It is what [the fix for short queues](repair-floods-a-short-queue.md) left below 2 Mbit/s.

**Found by** an independent tester (a model) of fixes, on real processes.

**How it shows.** One of 7 members starts empty, and the history is what its link carries in about 155 s. Behind 500 kbit/s and a queue of 250 ms it missed the 10 minutes in both runs, and with a queue of 4 s it took 174 s.
It also missed them behind 1 Mbit/s and 50 ms, and behind 256 kbit/s and 250 ms. For 10 MB of history, neighbours sent 61.

**Cause,** from those counts, and not isolated. A chunk is longer than the queue, and is sent whole several times before its repeats are spread thinly enough to fit.

**Fix.** None was tried. Smaller chunks after a miss, or remembering the spread for that peer, might work.

**Test.** `a_copy_that_a_narrower_link_carries_in_minutes_ends_within_ten_behind_a_short_queue`, in `crates/node/tests/node/narrow_links.rs`, is expected to fail.

**A long queue is no cure.** That test began with a control, behind 500 kbit/s and a queue of 4 s, which had to end in 200 s. It took 115 s, and 209 s once pongs and hearings grew by 6 and 2 bytes.
Over the 13 speeds from 494 to 506 kbit/s, a copy takes either 113 to 136 s, or 196 to 215 s and twice the bytes. Five miss the bound, with either size of message.
The bound now has its own test over all 13, which is expected to fail too: `a_copy_over_a_narrower_link_keeps_pace_behind_a_long_queue`.
