# A busy cell can copy twice if its neighbour binds later

**Open.** It only lengthens the pause. Found by an independent tester (a model), in [the test of `958a98ef`](../testing-bound-cells.md), which brought it in.

**Cause.** `Hearing::bind_as` makes a claim of a node's first report binding only if one later claim covers it. A node now binds itself [piece by piece](cell-bound-by-its-neighbour.md), so none may.
The asker must then use the later report, whose cursor has moved if its sender is busy and sealed anywhere in the zone. That costs another copy.

**Size.** Trips until 5 members are sealed after an eviction, in 200 toy fleets of 11 to 21 busy nodes. Each packet arrives in each trip with even odds. Mean, and worst:

| Other members down | Before | Now | With the cure |
|---|---|---|---|
| 0 | 8.7, 14 | 9.0, 14 | 8.8, 14 |
| 2 | 12.1, 23 | 13.4, 38 | 12.1, 23 |

With even delays it takes 4 trips, before and now.

**Cure, tried and not kept.** Cut the first report's claims along the later binding ones. It needs a bound, or a liar could cut them finer with each report.

**Test,** expected to fail: `a_member_seals_on_its_first_copies_although_the_others_bound_themselves_in_one_of_two_cells`. It passes with the old rule, and with the cure.
