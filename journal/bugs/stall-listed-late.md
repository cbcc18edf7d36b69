# A stalled cell was listed up to half a minute late

**Found by** a developer (a model), following up a report of one wait of 105 s on 10 nodes.

**How it showed.** That did not repeat. On the virtual network, 112 stalls among 9 to 30 nodes were on every list after 41 to 61 s.

**Cause.** An idle node misses a neighbour within 15 s. The 30 s were then counted from its next look at the list, up to 15 s later. And a rumour to 6 random nodes often left one node out, until a later telling.

**Fix.** A node notes when it last heard each member of its cells, and reports a stall 27 s after the third fell silent. It looks at once when it misses one. A changed list also goes to the next 3 nodes in the roster.

A first fix counted 30 s from the first unanswered ping. Wallets of 10 real processes then knew after 45 to 47 s, so the promise of 30 s was still broken.

**Test.** `a_dead_cell_is_listed_within_half_a_minute_and_not_after_a_short_outage`, in `crates/node/tests/node/lasting_holes.rs`.
On the virtual network, 48 stalls with 3 or 4 members lost, among 10 to 60 nodes, were on every list after 22 to 29 s. On 10 real processes with 3 killed, a wallet that kept asking knew after 30 s, in 3 runs of 3.

**Cost.** An idle member's last word may be 5 s older than its stop, so an outage of 22 s can be listed. `checks/user` therefore excuses an audit that meets a list from 20 s into an outage, and no longer from 30.
Each change of the list takes 3 more messages from each node.

**What stays.** With 5 or more lost, too few are left to say so, and each node must wait out their silence for itself. Of 24 such stalls, 14 were on every list within 30 s, and the last after 49 s.
