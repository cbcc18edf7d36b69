# A directory that a move left out of sight passed for the newest

**Found by** reading, while [the case of a store that is left behind](../testing-seats.md) was fixed.

**How it showed.** A node's whole directory was copied to another machine, or to a volume that was mounted over it, and the copy was said to be moved. If the old directory was started later, only stamps exposed it.
So three such starts in one group could lose a saved spend, as [three snapshots](short-rollback-unseen.md) can. The loss was shown only for a store that is left behind, which took the same path.

**Cause.** No file of the old directory had changed, so its node saw just what it would have seen had there been no move.

**A wrong guess.** That was first taken to prove that nothing could be done. An independent reviewer (a model) saw that the new directory can know what the old one cannot.

**Fix.** `moved` takes a copy only if its original is void. It voids one that it can reach. Otherwise `thistle node moving` must have done so before the copy was made, which the copied mark shows.
Forgetting that is safe: `moved` refuses, and the copy returns as on an empty store.

**What rests on the operator's word.**

- A deleted original looks like a hidden one. With no way to say that it is gone, three `mv`s to other disks in one group would freeze its money for good, although every record is there. So `moved --original-is-gone` exists.
- A voided store and its copies are alike, so `moved --yes` can be said of two, against what `--yes` confirms.

Both take a false statement, where the bug took only a true one. A store that only 0.4.0 or earlier has run on has no mark, so its copies show only after `moving`.

**Test.** `so_is_a_whole_directory_that_was_out_of_sight_at_the_move`, in `crates/thistle/tests/commands/stores.rs`. It used to expect that `moved` succeeds and that the untouched original then counts as a copy, which nothing can do.
It now expects the refusal, and makes the same assertion after `moving`.
