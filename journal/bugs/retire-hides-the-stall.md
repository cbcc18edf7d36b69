# A leaver that a stalled cell held back reported "0 stalled"

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** With 3 members of a group down, a fourth retired. Once its seat was given up, `retire`, `status` and the metric said that no cell was stalled, and that the node would exit
when it was done. It was one of that cell's last 4 disks. A node that had joined a dead cell said the same, for ever.

**Cause.** A node outside a group asks only the present members. They all answer once the missing ones are evicted. And a node without a seat is told no rumours, so its list of stalled cells could be empty too.

**Fix.** A node that has waited 15 s to hand a cell over asks that cell's members, as it would after a rumour. `status` counts each former cell that its list touches as stalled.
The list itself is fed only by what the node sees, so it cannot keep itself alive. `retire` and `status` say that the retirement cannot end, and what to do.

**Not changed.** Beside a cell that is dead for good, the retirement never ends. No node can tell a lost disk from a late one, and if the disks return, the views that name the leaver may need its voice.

**Tests.** `crates/node/tests/node/held_leavers.rs`.

**Cost.** A handover that takes over 15 s sends each member of those cells one more question at each look.
