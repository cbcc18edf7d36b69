# A restart brought nodes that stood aside into crowded groups

**Found by** an independent tester (a model) of the core and the operator's tools.

**How it showed.** A machine had 5 members and 2 nodes aside. After `nodes upgrade` all 7 were members for good, and its loss stalled cells.

**Cause.** A node that stands aside stays so up to twice the share at which it would go aside. A restart forgot that it had.

**Fix.** A node that has run before, and starts as no member, is judged as one that stands aside.

**Rejected.** A stored flag would be missing at the very upgrade that shows the bug.

**Test.** `a_restart_brings_nobody_in_however_large_the_machines_share_has_grown`. Of 13 layouts, 7 showed the bug, and it uses one of those.

**Cost.** An evicted node that restarts may stand aside where it was a member.
