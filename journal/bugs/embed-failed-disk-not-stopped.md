# embed-failed-disk-not-stopped

**Found by** an independent tester (a model) of shops.

**How it showed.** After a full disk, `pay` gave an error that invites a repeat, for ever, and the folder stayed locked.

**Cause.** A store's failure inside a `SendError` was not mapped to `Stopped`, and did not end the handle's thread.

**Fix.** It is mapped, the thread ends, and `Stopped` is given only once the folder is free.

**Test.** `a_handle_whose_disk_failed_says_stopped_and_frees_its_folder` in `crates/thistle/tests/commands/hardships.rs`.

**Cost.** None.
