# A stalled cell was listed up to half a minute late

**Found by** a developer (a model), following up a report of one wait of 105 s on 10 nodes.

**How it showed.** That did not repeat. On the virtual network, 112 stalls among 9 to 30 nodes were on every list after 41 to 61 s.

**Cause.** An idle node misses a neighbour within 15 s. The 30 s were then counted from its next look at the list, up to 15 s later. And a rumour to 6 random nodes often left one node out, until a later telling.

**Fix.** A node notes when it last heard each member of its cells. It reports a stall once three have sent nothing at all for 35 s, and any other stall after 30 s as before. It looks at once when it misses one.
A changed list also goes to the next 3 nodes in the roster.

**Test.** `a_dead_cell_is_listed_30_to_38_s_after_its_members_stop`, in `crates/node/tests/node/lasting_holes.rs`.

**Cost.** Each change of the list takes 3 more messages from each node.

**What stays.** That is up to 8 s later than the 30 s of 0.3.0's manual, so `a_dead_cell_is_listed_half_a_minute_after_its_members_stop` is expected to fail.
An idle member's last word may be 5 s older than its stop, so no wait lists every stall of 30 s and no shorter one.
An independent tester (a model) of fixes killed 80 of 260 real nodes. In one run of four, cells that had lost three were unlisted at 49 s, perhaps for the bound on questions. That is a lead.
With 5 or more lost, too few are left to say so, and each node must wait out their silence for itself. That can take about a minute.

| Attempt | Outcome |
|---|---|
| Count 30 s from the first unanswered ping | Wallets of 10 real processes knew after 45 to 47 s. |
| Count 27 s from the last word before a silence, whatever is heard later | Links that were choked for 30 s had cells listed all over the fleet, which set off [a storm](stall-words-fill-the-links.md). It was undone. With the storm fixed, it still doubled the time to recover. |
| Count 27 s from the last word of all | Cells were listed after 22 to 30 s. But `checks/user` requires that an outage of under 30 s is waited out, and its limit would have had to fall. |
