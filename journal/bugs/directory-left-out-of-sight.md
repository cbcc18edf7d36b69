# A directory that a move left out of sight passes for the newest (open)

**Found by** reading, while [the case of a store that is left behind](../testing-seats.md) was fixed.

**How it shows.** A node's whole directory is copied to another machine, or to a volume that is mounted over it, and the copy is said to be moved. If the old directory is started later, only stamps expose it.
So three such starts in one group can lose a saved spend, as [three snapshots](short-rollback-unseen.md) can. The loss was shown only for a store that is left behind, which took the same path.

**Cause.** No file of the old directory has changed, so its node sees just what it would see had there been no move.

**Fix.** None on the node's side. `moved` says to delete the old directory. A command that voids the old one before it is copied would be no easier to remember.

**Checked** by an independent reviewer (a model): that is no proof. The old directory cannot know, but the new one can. If `moved` took only a copy that such a command had made,
forgetting the command would be safe: the copy would count as restored, and be filled from its groups. That was not built.

**Test.** `so_is_a_whole_directory_that_was_out_of_sight_at_the_move`, in `crates/thistle/tests/commands/stores.rs`, is expected to fail.
