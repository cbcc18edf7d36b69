# `node run` deleted a live node's key beside an old mark of retirement

**Found by** an independent tester (a model) of fixes. It came with [the fix for a key that outlived its retirement](retired-node-keeps-its-key.md), and is in no release.

**How it showed.** A node retired under 0.3.0, and its folder was not deleted. Another node's files were moved there. `node run` exited 0, and had deleted that node's `node.key`.

**Cause.** Earlier releases wrote an empty `retired`, which was taken to stand for any key.

**Fix.** An empty mark deletes no key.

**Test.** `nor_is_one_beside_the_empty_mark_of_an_earlier_release`, in `crates/thistle/tests/commands/failed_writes.rs`. Two tests of a retirement that was cut short had planted an empty mark. They now plant the one that this release writes.

**Cost.** If an earlier release lost power between its mark and the deletion, the key stays until the operator deletes the folder, as `run` and `retire` say.
