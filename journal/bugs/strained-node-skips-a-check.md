# A node on a full link kept a working cell on its list

**Found by** the simulator, as `stale_hole` in seed 9710710 at `8773fc62`.

**How it showed.** 22 s after the network was whole, one node still listed three cells. It had not asked two of their members for 30 s.

**Cause.** A member that has once been silent is [asked once, and then awaited](late-answers-keep-a-cell-listed.md). On a full link that wait is 16 s, and a check of the list leaves out whoever is awaited.
So members that returned just after the question were next asked by the check after that.

**Fix.** On a full link, the wait ends with a second question. The seed's trace is the same up to the first such question. The node asks those two members 13 s after the healing, and drops the cells.

**Test.** `a_node_on_a_full_link_drops_a_cell_whose_members_return_while_it_awaits_them`, in `lab/sim/tests/sim.rs`. It replays that seed, so a later change may draw another storm for it.

**Cost.** On a full link a dead member is asked twice in a check, and not once, within the same limit on questions.
