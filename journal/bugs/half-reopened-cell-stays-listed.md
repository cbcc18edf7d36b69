# A part of a cell that had reopened stayed on the list

**Found by** the lab, on 150 nodes that lost a fifth beside liars.

**How it showed.** 18 wallets called coins frozen that lay in working cells. Their hosts refused reads there at once until 286 s, although another client had read there from 135 s on, whenever its own list allowed.
I found the coins of 14 of them in the history. Each lay in one of two regions, where evictions had given one group both a part that was dead and a part that then reopened. No money was lost.

**Cause.** A node took another's list for no news if it still touched each cell of its own. So a list that had only narrowed a cell was neither told nor followed.
Most nodes learnt of it only when their check drew that cell. That is one cell in 20 s, and in 320 s among 40,000 nodes. A client then believed whichever group it had asked last.

**Fix.** It is news if any part of a listed cell is missing from the other list. Another cut of the same addresses is still none.

**Test.** `a_part_of_a_cell_that_reopens_comes_off_every_list_while_the_rest_stays`, in `crates/node/tests/node/stalls.rs`. Without the fix, 26 nodes still listed the part after 45 s.
Of ten such scenes, three left stale lists before, and none of those three does now.

**Cost.** Each node asks one group when a part reopens, as it does for a whole cell. A node that hears a list with only part of a new stall asks too. That was not measured at scale.
