# A repair over a very lossy path misses the 10 minutes (open)

**Found by** an independent tester (a model) of fixes.

**How it shows.** A wiped member had a round trip of 80 ms, no limit on bandwidth, and 10% loss each way. With a history of 45,000 payout rows it was not whole after 600 s, in two runs.
Before [the fix for short queues](repair-floods-a-short-queue.md) it took 467 s, and without loss it takes 22 s. At 5% loss that fix made no difference.

**Cause.** A chunk is dozens of datagrams, and is sent again whole. At 10% loss two sends often leave a gap, which the window takes for a full queue, and halves.

**Attempt that failed.** Halving only after three sends brought the test below to 579 s, which is no slack. It also broke `a_copy_in_chunks_does_not_flood_a_short_queue`.
Asking for the missing fragments alone would remove the cause, and has not been tried.

**Why the fix for short queues stays.** Without it a member on a sound link of 2 Mbit/s missed the 10 minutes by far, with a smaller history.

**Test.** `so_does_a_loss_of_one_datagram_in_ten`, in `crates/node/tests/node/narrow_links.rs`, is expected to fail. At 2% loss the same 75 MB take 122 s.
