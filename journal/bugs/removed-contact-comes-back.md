# A contact that `remove` could not find came back, and was paid

**Found by** an independent tester (a model) of the shop's tools.

**How it showed.** `contact add` timed out before its write. `remove` and `list` then knew no such contact. The next payment logged the old change, and `send bob` paid the wrong address.

**Cause.** The addition stayed in the store as an offer, and answers about contacts saw only what was logged.

**Fix.** Every confirmed answer first has the log decide this copy's offer. A removal is logged even if the name is unknown, which takes the place from another copy's offer. A change that has won its place is not tried again.

**Test.** `contacts::no_unfinished_change_takes_effect_after_an_answer_that_denies_it` in `crates/thistle/tests/commands`.

**Cost.** Removing an unknown name uses one of the 10,000 changes.

**What it leaves.** An `add` that changes nothing logs nothing, since scripts repeat it. So a `remove` that another copy left unfinished, with "may or may not change", can still follow it. `send` then pays nothing.
`an_unfinished_removal_does_not_follow_another_copys_later_addition` is expected to fail.
