# Behind a narrow link with a short queue, repair took four to five times what the link needs

It is what [the fix for short queues](repair-floods-a-short-queue.md) left below 2 Mbit/s.

**Found by** an independent tester (a model) of fixes, on real processes.

**How it showed.** One of 7 members starts empty, and the history is what its link carries in about 155 s. Behind 500 kbit/s and a queue of 250 ms it missed the 10 minutes in both runs, and with a queue of 4 s it took 174 s.
It also missed them behind 1 Mbit/s and 50 ms, and behind 256 kbit/s and 250 ms. For 10 MB of history, neighbours sent 61.

A long queue was no cure. In simulation, over 13 speeds from 494 to 506 kbit/s with a queue of 4 s, a copy took either 113 to 136 s, or 196 to 215 s and twice the bytes.

**Cause.** A trace showed that in the slow runs all copying in chunks ended at one instant. A node pings its neighbours at the same tick, and a full link loses the pongs, or delays them beyond 2 s.
All six then seemed silent although they were answering. No part had a source, so each was given up, and the scans copied the rest item by item, from all six at once.
Besides, each repeat of a chunk was whole, so most of what passed a short queue had arrived before.

**Fix.** A member that seems silent is still asked about chunks if it has asked or answered anything within 8 s. It is the last choice as a source.
And a [receipt](../../docs/transport.md) goes with the repeated question, so that the repeat leaves out the fragments that have come.

**Options.** These are simulated seconds, with the number of seeds in brackets. A miss is a run that did not end within its test's limit.

| | 2 Mbit/s, 100 ms (limit 112) | 500 kbit/s, 100 ms (600) | 500 kbit/s, 4 s (200) | Wide, 2% loss (600) | Wide, 10% loss (600) |
|---|---|---|---|---|---|
| Before | 68, a miss (2) | Misses (2) | Misses | 116 to 120 (2) | 466 to 479 (2) |
| Asking those that are heard | 68 to 83 (5) | 490 to 535 (5) | 110 to 124 (2) | 116 to 123 (2) | 467 to 471 (2) |
| Receipts | 40 to 46 (4) | 291 to 304 (4) | Misses (2) | | |
| **Both, as chosen** | 40 to 52 (16) | 282 to 320 (16) | 106 to 114 (2) | 77 to 87 (2) | 395 to 405 (2) |
| Remembering a peer's spread after a second send | 49 to 51 (2) | Misses (2) | | Misses (2) | Misses (2) |
| The same, after a third | 50 to 52 (2) | Misses (2) | | 370 to 417 (2) | Misses (2) |
| The same, after a fourth | 58 to 79 (2) | Misses (2) | | 118 to 120 (2) | Misses (2) |
| Asking again for a chunk's lost digests | 60 to 83, a miss (16) | 519, four misses (5) | A miss (1) | 120 (1) | 479 (1) |

Remembering the spread was the first guess. It fails because a sender that sees only repeats cannot tell a short queue from random loss.
Asking again for digests saves about 3 s of 43 beside the two fixes, which is not worth a rule.
Remembering a lag for 16 times its length instead of 4 seemed to cure the long queue on 8 seeds, but missed again on a later commit. It leaves the cause in place.

**Tests.** `a_copy_that_a_narrower_link_carries_in_minutes_ends_within_ten_behind_a_short_queue` and `a_copy_over_a_narrower_link_keeps_pace_behind_a_long_queue`, in `crates/node/tests/node/narrow_links.rs`.
They use `World::narrow`, which models receipts. The transport's own part is `a_member_repeats_only_the_fragments_that_were_lost`. The runs on real processes were not repeated.

**Cost.** A receipt takes 51 bytes, and one that is outdated wastes a repeat. Behind 500 kbit/s and 100 ms a copy still takes nearly three times what the link needs.

**Since then,** [streams](../streams-and-one-window.md) have replaced receipts and spread repeats, and that copy takes 102 s.
