# A large sync on a lossy path is slow, and may exit 1

**Found by** an independent tester (a model), on real processes at 80 ms with 3% loss.

**How it shows.** A sync of 3,000 payments takes 36 s, or 58 to 63 s if the path also reorders. Before [streams](../streams-and-one-window.md) it took 18 to 22 s. In 2 runs of 5 it exited 1, with a complete balance and about 50 transactions unfinished.
That also happened in 1 run of 3 before streams. Nothing is lost.

**Cause.** Not traced. The unfinished ones are probably the sync's own merges of small coins. A stream takes loss for congestion, which would explain the time.

**Test.** `a_sync_of_many_payments_at_slight_loss_leaves_nothing_unfinished` passes, since a sync now waits for merges that are still in the log's queue. The slowness remains.

**On a narrow link.** Another independent tester (a model) saw a sync of 1,000 payments run for over 130 s at 1 Mbit/s. That is the link's limit, and no collapse.
On the virtual network the sync moves 41.8 MB over a wide link, nearly all of it to merge 864 coins. At 1 Mbit/s with 3% loss it moves 45.8 MB, in 347 s.
On 13 real nodes, behind `tc` at 1 Mbit/s each way with 3% loss, it exited 0 with all 1,000 payments after 340 s. It had sent 38.5 MB, which fills 91% of that time. A second run took 398 s and 43.0 MB. The merges go to every member, so only fewer or smaller ones would help.

`a_sync_of_a_thousand_payments_at_one_megabit_with_loss_ends_right_and_wastes_little` holds bytes and time to 1.25 times what the wide link's bytes take. It caps those bytes at 43 MB. Nothing shows that the merges must be sent before a sync ends, so `a_sync_of_a_thousand_payments_at_one_megabit_ends_within_a_minute` is expected to fail.
