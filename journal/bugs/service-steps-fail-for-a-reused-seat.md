# The manual's service steps failed for a reused seat

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** `moving` and `moved` asked whether the volume was mounted.

**Cause.** Such a join makes no store.

**Fix.** Both pass for a kept node that has no store and has never started. One that has run is still refused.

**Test.** `a_node_on_a_reused_seat_can_be_moved_before_its_first_start`.

**Cost.** None.
