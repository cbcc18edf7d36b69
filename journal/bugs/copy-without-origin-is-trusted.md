# A copy that lacked its mark was trusted

**Found by** a reviewer (a model), by reading. It was then shown on a real node.

**How it showed.** A backup of only `head`, the journals and `tree/` started as the node's own store.

**Cause.** A missing mark meant a store of 0.4.0 or earlier, which made none.

**Fix.** A store with no mark is a copy unless it is new or has the format of such a release. That covers backups of 0.5.0 too.

**Tests that changed.** Two made use of this bug. `what_a_move_leaves_behind_is_a_copy` deleted a mark to get an unmarked store, and now also gives it the format of 0.4.0.
The drill of founders on their first disks deleted it to imitate a snapshot. It now says `moved` of that disk, and deletes the count of moves, so that again only stamps expose it.

**Test.** `so_is_a_backup_of_the_records_alone`.

**Cost.** None.
