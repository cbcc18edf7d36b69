# A backup that had been started could void its newer original

**Suspected by** an independent tester (a model) of the fixes to stores, whose real nodes did not show it. A test of the store alone did.

**How it showed.** A backup that had synced as often as its original had since could void that original.

**Cause.** `moved` compared the two stores' counts of syncs, and a waiting copy may sync too.

**Fix.** A copy notes its count when it is first opened, in `copied-at`, which its own copies inherit. `moved` compares that.

**Test.** `nor_does_one_that_has_synced_as_often_by_itself`.

**Cost.** One small file in a copy.
