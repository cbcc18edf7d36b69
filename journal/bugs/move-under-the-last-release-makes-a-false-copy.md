# A store that 0.5.0 had moved counted as a copy

**Found by** an independent tester (a model) of the fixes to stores.

**How it showed.** A node was upgraded, went back to 0.5.0, was moved there as the manual says, and was upgraded again. Its only store was then a copy. [The file of progress](backup-restored-in-place-pays-twice.md) had caused this.

**Cause.** 0.5.0 renews the mark, and knows nothing of that file.

**Fix.** The file also names the head. A good mark of another head was made after the copy, and stands. Without birth times that cannot be shown, and `moved` must be said again.

**Test.** `and_it_can_move_the_store_meanwhile`.

**Cost.** None.

**Since 0.7.0.** [A store that 0.5.0 ran last is a copy](../old-disks.md), whatever its times. The code and the tests that passed such a store are gone.
