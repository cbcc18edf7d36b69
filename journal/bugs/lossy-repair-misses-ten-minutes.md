# A repair over a very lossy path missed the 10 minutes

**Found by** an independent tester (a model) of fixes.

**How it showed.** A wiped member had a round trip of 80 ms, no limit on bandwidth, and 10% loss each way. With a history of 45,000 payout rows it was not whole after 600 s, in two runs.
Before [the fix for short queues](repair-floods-a-short-queue.md) it took 467 s, and without loss it takes 22 s. At 5% loss that fix made no difference.

**Cause.** A chunk is dozens of datagrams, and is sent again whole. At 10% loss two sends often leave a gap, which the window took for a full queue, so it fell to one or two chunks.
And one source in five was given up after its three tries, with all the fragments that it had sent.

**Fix.** A third try halves the window only down to 4 chunks. It falls to one when five tries have failed, which such loss hardly ever brings about. A source has five tries.
The tester's script is now whole after 512 to 542 s in three runs, on a busy machine.

**Tried first.** Halving only after three sends brought the test below to 579 s, which is no slack, and broke `a_copy_in_chunks_does_not_flood_a_short_queue`.
With the least window of 4 and still three tries for a source, the script took 498 and 526 s, but a real copy behind 2 Mbit/s and a queue of 100 ms just missed the 10 minutes.

**Tests.** `so_does_a_loss_of_one_datagram_in_ten`, in `crates/node/tests/node/narrow_links.rs`, takes 462 s, and 719 s without the fix.
`a_third_try_halves_it_down_to_a_few_chunks_and_only_a_sixth_to_one` is in `crates/node/src/replication/window.rs`.

**Cost.** A source that withholds a chunk is given up after about 6 s instead of 2. Behind 2 Mbit/s and a short queue a real copy is no slower: 322 s for 317 s with 250 ms, and 512 s for 572 s with 100 ms.
At 10% loss a copy still goes at only about 130 KB/s, so a longer history would miss the 10 minutes. Asking for the missing fragments alone would cure that, but needs a new frame on the wire.

[A narrower link with a short queue](narrow-repair-takes-four-times-its-link.md) missed them too, with and without this fix. Its own fix added that frame, which gains only about 15% at 10% loss.
