# A marker that has lost its disk counts as a denier (open)

**Found by** the simulator: seeds 9011800 and 9027040, check `history`. It has been shown only on the virtual network.

**How it shows.** With `f = 1`, a liar and two honest members save a spend. One of the two loses its disk before its mark has spread, and copies the spend back unmarked.
The group rules the last word out, and the spend reads as unsaved. That takes `f` liars and a lost disk in one group.

**Cause.** `Doubts::weigh_with_earlier` takes a denial from any node with a member's key, although that node may have forgotten a mark.

**Left to try.** Keep each member's incarnation in `Doubt::groups`, and take a denial only from that incarnation. It changes a stored table, and was not attempted for lack of time.

**Test.** `nor_is_one_that_has_lost_its_disk`, in `crates/node/tests/node/inherited_marks.rs`, is expected to fail.
