# Repair flooded a short queue

**Found by** an independent tester (a model) that recorded clients' requests, on real processes.

**How it showed.** One of 7 members started empty behind 2 Mbit/s and a queue of 250 ms. Its link could carry the 47 MB in 190 s.
After 10 minutes it had under two thirds, and its neighbours had sent 1.7 GB. [The earlier fix](repair-floods-own-link.md) was tested only with a deep queue.

**Cause.** A payout's pages are about 70 KB, and so longer than the queue. An answer left in one burst and lost its end, and so did each repeat.
All windows and timers went by the delay of answers that arrive, which a short queue keeps small. Hauls gave up, and left the work to scans.
A scan that had asked 4 times gave its room to the next and went on asking, so loss raised the number of questions.

**Fix.** A node's transport spreads a repeated long message over time, more slowly with each repeat (`transport/src/spread.rs`).
The hauls' window halves when a chunk needs a third try, and each new source gets twice the tries. A scan keeps its room while it fetches.
A question to a neighbour that is heard backs off to 12 s. The tester's script is now whole after 314 and 317 s, with under 100 MB sent.

**Tried first.** The windows and the back-off without the spreading. Behind 250 ms that took 3.5 times what the link needs, and behind 100 ms it did not end within 30 times.

**Tests.** `a_copy_in_chunks_does_not_flood_a_short_queue` and `a_comparison_of_ranges_does_not_flood_a_short_queue`, in `crates/node/tests/node/narrow_links.rs`.
They use `World::narrow`, which drops single fragments and spreads repeats by the transport's rule. Without the fix they take 344 and 166 s where the link needs 28 and 45, and with it 53 and 66.
The transport's part is `a_member_repeats_a_long_message_ever_more_slowly_and_holds_up_no_other`. That file's helper now moves its clock on while a repeat is spread.

**Cost.** A copy over a wide link that loses at random is slower. In single runs of 12,000 items it took 52 s for 43 at 4% loss, and about 125 s for 82 at 10%, which [a later fix](lossy-repair-misses-ten-minutes.md) has lessened.
A long message that has been repeated often, as during a partition, takes up to 1.5 s to leave.

[Streams](../streams-and-one-window.md) have since replaced the spread repeats and the window of chunks.
