# A leaver on a new disk filled a place and never served

**Found by** the simulator: seed 9157002, check `slow_burn`. It has been shown only on the virtual network.

**How it showed.** In a fleet too small to shrink, a node whose disk had been replaced was told to retire. The simulator forgave that loss, and wiped two more members.
The three were still not sealed a minute after the healing. No safety check failed.

**Cause.** There were two. The node asked only to leave, which its jury refused, and took no incarnation meanwhile. So its groups stayed a disk short until someone joined.
And `Trial::unsettled` asked nothing of a node that cannot retire, so it called that network whole.

**Fix.** A new disk takes its seat over, or steps out, before it asks to retire. The oracle requires a leaver that is still a member to be sealed, before it forgives a loss and at a seed's end.

**Test.** `an_empty_disk_that_is_told_to_retire_serves_while_the_fleet_cannot_spare_it`, in `crates/node/tests/node/disks.rs`.

**Cost.** Such a retirement starts after the node has copied its cells, or has stepped out.
