# A returning straggler keeps a half-made switch stalled (open)

**Found by** an independent tester (a model) of the operator's tools, on real nodes with the made-up level 2.

**How it shows.** Three nodes switched alone during a short partition, and one of them died. An evicted straggler was then let back in. With every member running, cells stayed stalled until its operator upgraded.

**Cause.** Silent members made the count unripe, so the straggler was admitted. The rule that finishes a split switch needs nobody to be behind. The straggler's eviction and the hour's patience both need sealed nodes, which the split prevents.

**No fix has been tried.** The tester suggests that the split rule pass on a count that is nearly whole, and that no straggler be admitted while a member says that it has switched.

**Test.** `so_they_do_although_a_straggler_is_a_member`, in `crates/membership/src/tests/levels.rs`, is expected to fail.
