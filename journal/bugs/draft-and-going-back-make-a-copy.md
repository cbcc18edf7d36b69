# A draft from a full disk made a moved store a copy after going back

**Found by** an independent tester (a model) of the fixes to stores.

**How it shows.** 0.6.0 fails to start on a full disk, and leaves `origin.new`. The folder is copied, and 0.6.0 is tried there. The operator says `node moved` with 0.5.0, and starts 0.6.0, which calls the store a copy.
No money is at risk. By reading, another `node moved --original-is-gone` ends it.

**Cause.** 0.5.0 writes its mark into the copied draft, which was born before `copied-at`. So the mark seems to be from before the copy.

**Fix.** Each start deletes the draft, as each mark already did.

**Test.** `nor_after_a_full_disk_and_a_move_that_0_5_0_ends`, in `crates/store/tests/restores.rs`.

**Cost.** One look at the folder in each start.

**Since 0.7.0.** [A store that 0.5.0 ran last is a copy](../old-disks.md), whatever its times. The code and the tests that passed such a store are gone.
