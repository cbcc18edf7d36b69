# A leaver's word was never ruled out

**Found by** the simulator: seed 8008124, check `balance`. It has been shown only on the virtual network.

**How it showed.** With `f = 3`, two honest members marked a settle whose parent then burnt. One of them retired, and later outages took the other through more groups.
Eight members abstained for good, and the wallet was never `complete`.

**Cause.** Each word was ruled on by itself. A node asked only the groups of that word's speaker, and weighed the answers against the groups of all speakers.
So for the leaver's word, three members of the other marker's later groups were never asked. The node that had lost its disk also [lacked two farewells](missed-farewell-leaves-a-spend-undecided.md).

**Fix.** A ruling is about a spend, and asks every group that it weighs.

**Test.** `two_lone_marks_are_ruled_out_after_one_marker_has_left_and_the_other_has_been_in_more_groups`, in `crates/node/tests/node/inherited_marks.rs`.
