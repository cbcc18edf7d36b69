# A copy that awaited the old disk stopped the node that had it

**Found by** an independent tester (a model) of nodes.

**How it showed.** Three of seven members were cut off. Their backups, with no store, were started at new addresses, and showed `awaits_old_disk`. When the cut healed, each real node exited and named its copy. The group stayed shut.

**Cause.** Whichever process was at the seat's address stopped the other, even if it had only moved the seat and its disk had no incarnation.

**Fix.** The keyed hash of an objection covers whether its sender's disk has, or has asked for, an incarnation. A disk that has one ignores the objection of one that has none. It takes the seat back, and then stops the copy.
Between two of a kind the seat's address still decides. Once enough real disks have reopened the group, the remaining copies may become members first, and then they keep their seats.

**Tests.** `copies_that_await_the_old_disks_give_way_when_those_return`, in `crates/node/tests/node/old_disks.rs`, and `a_copy_with_no_incarnation_keeps_the_seat_only_from_another_with_none`, in `crates/membership/src/tests/reach.rs`.

**Cost.** A copy with an old store can take the seat from a running node that is still refilling an empty one. It is then exposed, and refills in its place.

**An attempt that failed.** A real node ignored its copy, which became a member a moment later. The real node then took the seat and a third incarnation, and both served for 4 s. A disk that turns out to be old now asks at the seat's address again.
