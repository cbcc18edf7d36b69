# A stalled cell was listed up to half a minute late

**Found by** a developer (a model), following up a report of one wait of 105 s on 10 nodes.

**How it showed.** That did not repeat. On the virtual network, 112 stalls among 9 to 30 nodes were on every list after 41 to 61 s.

**Cause.** An idle node misses a neighbour within 15 s. The 30 s were then counted from its next look at the list, up to 15 s later. And a rumour to 6 random nodes often left one node out, until a later telling.

**Fix.** A node notes when it last heard each member of its cells. It reports a stall once three have sent nothing at all for 27 s, and any other stall after 30 s as before. It looks at once when it misses one.
A changed list also goes to the next 3 nodes in the roster.

**Test.** `a_dead_cell_is_listed_half_a_minute_after_its_members_stop`, in `crates/node/tests/node/lasting_holes.rs`.

**Cost.** An idle member's last word may be 5 s older than its stop, so an outage of 22 s can be listed. `checks/user` therefore excuses an audit that meets a list from 20 s into an outage, and no longer from 30.
Each change of the list takes 3 more messages from each node.

**What stays.** With 5 or more lost, too few are left to say so, and each node must wait out their silence for itself. That can take about a minute.

| Attempt | Outcome |
|---|---|
| Count 30 s from the first unanswered ping | Wallets of 10 real processes knew after 45 to 47 s. |
| Count 27 s from the last word before a silence, whatever is heard later | Links that were choked for 30 s had cells listed all over the fleet, which set off [a storm](stall-words-fill-the-links.md). It was undone. With the storm fixed, it still doubled the time to recover. |
