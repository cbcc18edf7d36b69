# The manual's service steps failed for a reused seat

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** `moving` and `moved` asked whether the volume was mounted.

**Cause.** Such a join makes no store.

**Open.** `a_node_on_a_reused_seat_can_be_moved_before_its_first_start` shows it, and is expected to fail.
