# A returning straggler kept a half-made switch stalled

**Found by** an independent tester (a model) of the operator's tools, on real nodes with the made-up level 2.

**How it showed.** Three nodes switched alone during a short partition, and one of them died. An evicted straggler was then let back in. With every member running, cells stayed stalled until its operator upgraded.

**Cause.** Silent members made the count unripe, so the straggler was admitted. The rule that finishes a split switch needed nobody to be behind. The straggler's eviction and the hour's patience both needed sealed nodes, which the split prevents.

**Fix.** A node whose cells have stopped follows those that have switched if the count is nearly whole but for `f` members. It waits one more minute for each straggler.
After a switch, jurors evict stragglers although they are unsealed, since no hearing can use those.

**Since 0.7.0** the first rule is gone, and its cost with it: [one node can prove the switch](split-switch-holds-payments.md), so the rest follow at once.

**Tests.** `so_they_do_although_a_straggler_is_a_member` and the three after it, in `crates/membership/src/tests/levels.rs`.

**Cost.** Beside a cell that is stalled anyway, a liar can bring on the switch of a nearly ready fleet in minutes, where that took an hour.

| Considered | Why not |
|---|---|
| Admit no straggler while a member says that it has switched | A partition hides that word just when it matters, and a liar could lock old programs out at any time. |
| Follow on a nearly whole count, stopped or not | One liar could leave the stragglers of working groups behind. |
