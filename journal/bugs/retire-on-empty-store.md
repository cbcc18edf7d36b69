# `retire` on a stand-in store voided the real one

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** A node ran on an empty store because its volume was not mounted, and a stalled cell awaited the real one. `node retire` had the seat marked
retired. The real store then refused to start, and the cell's money stayed frozen.

**Cause.** The node looked at the wish to retire before it looked at whether its old disk was awaited. The command looked at neither.

**Fix.** The node takes the wish from its operator only if it has started, no cell awaits another disk, and a whole group remains without it. It decides that in the same step in which it stores the wish.
A wish that is already stored waits too, and such a node does not exit and delete its key. The command says to put the real store back, or to give it up first. It also
refuses on a store that finds its seat retired by another, which may still have records to hand over.

**Tests.** `old_disks::a_wish_to_retire_on_an_empty_disk_leaves_the_real_one_its_seat` in `crates/node`, and
`seats::retire_refuses_on_a_store_that_stands_in_for_one_that_is_awaited` in `crates/thistle`.

The first version made a node spin if its disk was exposed while it gave notice: the notice's timer stayed due. The simulator found that, and
`old_disks::a_leaver_whose_disk_is_exposed_while_it_gives_notice_waits_for_the_real_one` shows it.

**Cost.** None.
