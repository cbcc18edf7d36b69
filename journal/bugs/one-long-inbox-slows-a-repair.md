# One long inbox slows a repair

**Found by** an independent tester (a model) of the core.

**How it showed.** An offline wallet had 80,000 notes at one address, and a node lost its disk. At round trips of 200 ms it needed 683 s to serve again, where 10 minutes are promised.
With 60,000 notes it took 510 s, and 34 s if they lay at 200 addresses.

**Cause.** `Scan::parts` splits a cell by position, and all of an inbox has one position. A part had one chunk in flight, so a round trip brought about 28 notes.
Comparisons, clearances and the refills of standbys had the same limit, and the schedule took an inbox for an empty range.

**Fix.** Chunks and comparisons divide an inbox [into stripes of its ids](../long-inboxes.md). No message changes. The tester's script now takes 29 s, and its control 22.

**Cost.** About one chunk in 32 of a long inbox comes twice. A node of 0.7.0 still copies one slowly, whoever serves it.

**Tests.** `a_repair_is_about_as_quick_if_all_notes_lie_in_one_inbox` and those of stripes, clearances and crashes, in `crates/node/tests/node/long_inboxes.rs`.
