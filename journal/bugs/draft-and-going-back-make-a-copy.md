# A draft from a full disk makes a moved store a copy after going back (open)

**Found by** an independent tester (a model) of the fixes to stores.

**How it shows.** 0.6.0 fails to start on a full disk, and leaves `origin.new`. The folder is copied, and 0.6.0 is tried there. The operator says `node moved` with 0.5.0, and starts 0.6.0, which calls the store a copy.
No money is at risk. By reading, another `node moved --original-is-gone` ends it.

**Cause.** 0.5.0 writes its mark into the copied draft, which was born before `copied-at`. So the mark seems to be from before the copy.

**No fix was built.** Deleting the draft whenever a store is followed should do. It was found too late for this release to test a change to every start.

**Test.** `nor_after_a_full_disk_and_a_move_that_0_5_0_ends`, in `crates/store/tests/restores.rs`, is expected to fail.
