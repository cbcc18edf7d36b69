# A backup from just after the upgrade passed

**Suspected by** an independent tester (a model) of the fixes to stores, whose real nodes did not show it. A test of the store alone did.

**How it showed.** A store of 0.5.0 is followed, and backed up before its next sync. Mirrored back in place after later syncs, the backup passed.

**Cause.** [The file of progress](backup-restored-in-place-pays-twice.md) was made with the first sync, and nothing made a node sync soon.

**Fix.** A followed store that lacks the file counts as unsynced, so the node's first turn makes it.

**Test.** `a_store_that_is_followed_for_the_first_time_asks_for_a_sync`.

**Cost.** Three fsyncs, once.
