# A stalled cell was listed up to half a minute late

**Found by** a developer (a model), following up a report of one wait of 105 s on 10 nodes.

**How it showed.** That did not repeat. On the virtual network, 112 stalls among 9 to 30 nodes were on every list after 41 to 61 s.

**Cause.** An idle node misses a neighbour within 15 s. The 30 s were then counted from its next look at the list, up to 15 s later. And a rumour to 6 random nodes often left one node out, until a later telling.

**Fix.** The 30 s count from the first unanswered ping. A changed list also goes to the next 3 nodes in the roster.

**Test.** `a_dead_cell_is_listed_half_a_minute_after_its_members_are_missed`, in `crates/node/tests/node/lasting_holes.rs`.

On 10 real processes with 3 killed, wallets now knew after 45, 47 and 47 s.

**Cost.** 3 more messages from each node for each change of the list.

**What stays open.** That is later than the 30 s that 0.3.0's manual gave. An attempt counted 27 s from the missing members' last word, which listed cells after 22 to 29 s.
But after 30 s of choked links, messages about stalls and handovers then filled the links for good: `a_fleet_whose_links_were_choked_works_off_its_backlog` failed. That is worse, so it was undone.
Those messages have no bound on their rate, so by inference a longer choke may start the same storm today. They need one before this is tried again.
`a_dead_cell_is_listed_half_a_minute_after_its_members_stop` is expected to fail.
