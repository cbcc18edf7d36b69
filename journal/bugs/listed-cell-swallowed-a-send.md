# A cell swallowed a payment 90 s into its stall

**Found by** an independent tester (a model) of groups, once, in the control of [five-down-never-listed](five-down-never-listed.md): 1 of 28 sends became a stalled note, and another payer's change was frozen.

**How it showed again.** On the virtual network, with 3 of 30 nodes stopped, I recorded every half second which nodes listed the dead addresses. In 13 of 40 seeds the last of them were listed only after 87 to 101 s.
In 13 the list lapsed at some or all nodes when the dead were evicted, at about 48 s, for up to 41 s. The tester's payments began at 90 s. That fits, but its own run cannot be replayed.

**Causes.**

1. An eviction merges cells. Each survivor had long been stalled only in the parts where it had been a member, so each named another region, and nodes counted only equal names. The cell was off the list until the new parts had been stalled for 30 s too.
2. A member watches only some of the others. One that had not seen all 3 fall silent began to count only after the eviction.
3. By reading: a client too counted only equal names, so members that had heard of different evictions could leave it with no list.
4. By reading: the list travelled ahead of an answer that waited for the disk, in a datagram of its own. With those lost, a quorum of answers looked like word that nothing is stalled.

**Fix.** A listed cell [stays listed](restart-unlists-dead-cell.md). Nodes and clients count the members whose list covers a cell, by whatever name. A node that misses 3 members of a group asks the rest at once, and a
node that is asked pings its own cells' members. The list is sent again with the answers that waited for the disk. With all but the count by cover, 39 of 40 seeds listed a dead address everywhere within 51 s. The other needed that count, and is in the test.

**Tests.** `a_dead_cell_is_listed_in_time_and_stays_so_while_its_dead_are_evicted` and `a_list_comes_with_an_answer_that_waited_for_the_disk` in `crates/node/tests/node/lasting_holes.rs`, and
`a_region_is_believed_however_the_members_have_cut_it` in `crates/client/src/holes.rs`.

**Cost.** A client with another list is sent it twice. A node that is being asked pings about 20 members every 15 s. A healthy network sends no more than before.
