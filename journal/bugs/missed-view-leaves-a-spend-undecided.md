# A member that had missed one view left a spend undecided

**Found by** the simulator: seed 9734686 at `bbdd250f`, check `balance`. It was first taken for [a lone mark](lone-mark-keeps-a-wallet-incomplete.md) that the oracle failed to excuse.

**How it showed.** With `f = 1`, a liar gave its word for a wallet's settle, whose parent was burnt, and fell silent. No honest node had the mark. The members abstained for good, so the wallet was never `complete`.

**Cause.** A ruling starts from the last view in which the asker was sealed, and each answer lists the groups that its sender has had since. One member had never had that view, so it listed its whole past.
That began with a group from before, of which one member had retired when no ruling needed it, and so had left no list. With the liar silent, that group could not be ruled out. So the member's answer did not count,
and a later group, with it and the liar, was an answer short.

**Fix.** A listed group needs no ruling if it has a member that the asker knows to have left by the view that it starts from. Every view sealed after that one has the same fact, since one honest node has each view and the next.
The exception is a way through a view too narrow to hold that member's position. Such a view would be listed, and a group's scope can be read from its members, so the shortcut is not taken if any is needed.

| Considered | Why not |
|---|---|
| For each group, count only what its members list after it | A group can recur. A member that skipped it, had its successor and then had it again would hide that successor. |
| Have the question name some earlier views too | A member that learnt facts in another order has had none of them, or has had the old group in a later one. |

**Tests.** `a_lone_mark_is_ruled_out_with_the_help_of_members_that_missed_its_view`, in `crates/node`. The seed passes at `bbdd250f` with this change alone. No test takes out the rule for narrow views.

**What remains.** A member that missed the view, and has since had 64 others, lists nothing, and counts as silent.
