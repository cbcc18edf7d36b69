# A farewell hid the group that had saved a spend

**Found by** a developer (a model), by reading. It has been shown only on the virtual network.

**How it showed.** With `f = 1`, a member slept while two newcomers entered its group and another member retired. The newcomers and a liar saved a spend, and the two were evicted.
The sleeper ruled the spend out, the others took that from it and the liar, and a saved spend read as unsaved.

**Cause.** A member learns of a group that it missed from the members of the one before. A leaver's farewell counted as an answer that names no such group.
Reading found three more gaps of that kind. An answer named only its first 4 groups, or none if its sender had skipped the asker's earlier view. The members of a missed group were not asked for the next.
And a marker counted as having stayed, although it might have dropped its records in a missed group.

**Fix.** One rule, in `crates/node/src/marks/open_case.rs`. A group is ruled out once 5 members are clear of its mark, and 5 have given a complete list of groups that are all ruled out too.
A farewell gives no list. Whether a member has stayed follows from its own list.

**Tests.** The script `untold-denial`, with the mutant `farewell-tells`, and `distant-denial`, in which two groups are missed. Without the fix each reads a saved spend as unsaved in 4 seeds of 4.
The other two gaps have no schedule of their own.

**Cost.** A ruling needs leavers to answer. So a member that holds words releases nobody until it has ruled, which takes a few seconds, and at most 15 s after its last seal.
Without that `and_after_most_or_all_of_a_group_have_retired_together` fails. If 3 of a group were silent or retired after those 15 s, its lone marks [stayed undecided](leavers-take-the-ruling-along.md).
An answer names up to 1,024 groups, where it named 256. No format changes.
