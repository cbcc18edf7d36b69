# Repair flooded its own link

**Found by** an independent tester (a model) of groups and repair.

**How it showed.** An empty node behind 2 Mbit/s and a queue of 1,000 packets received 150 MB in 10 minutes and had copied a third of a
history that takes 22 MB.

**Cause.** Only hauls had a window. Each neighbour was asked for 16 or more pages at once, and every question was repeated within 2 s
however long answers took. Each repeat was answered in full, so a queue of over 2 s never drained. Hauls then ran out of tries and fell back to those scans.

**Fix.** `replication/flows.rs` sees every question and answer. For each neighbour it keeps a window of pages, which starts at one, and the time
that large answers take, which stretches all repeats. A second answer to one question shows that the first send was slow and not lost.
Neighbours are judged apart, so a dead or lying one holds no other's room, and a haul goes by the third longest wait of its group.

**Tried first.** A window in bytes that guessed each page's size from the last: small answers opened it just before large ones came.
Without a longer wait for a neighbour's first page, 500 kbit/s had a queue of 20 s before anything was learnt. The hauls' window then took
that queue for the path's own delay, so it now also goes by the source's quickest answer of any kind.

**Tests.** `crates/node/tests/node/narrow_links.rs`, at 2,000 and 500 kbit/s.

**Cost.** A first comparison takes up to four more round trips to reach its pace, and a lost first page costs 1.2 s instead of 0.3 s.
Below about 1 Mbit/s, the first few seconds still send several copies.
